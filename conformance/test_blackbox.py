"""The black-box judge passes a sound record, and each of its rules fails a spoiled one."""

import unittest

from blackbox import judge
from blackbox.calls import ALARM, ERROR, Call, Json


def message(index: int, sender: str, text: str, crossed: bool = False) -> Json:
    words = {"kind": "message", "sender": sender, "body": text, "urgent": False}
    return {"index": index, "hash": f"h{index}", "crossed": crossed, **words}


def saved(index: int) -> Json:
    return {"outcome": "saved", "index": index, "hash": f"h{index}"}


def call(device: str, args: str, began: float, *printed: Json) -> Call:
    lines = [(began + 1, line) for line in printed]
    return Call(device, args.split(), began, began + 1, printed=lines)


def chain() -> list[Json]:
    return [message(1, "ada", "stop"), message(2, "ada", "give"), message(3, "ben", "ok", True)]


class JudgeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.feed = call("ada-desk", "send W -", 0, saved(1), saved(2))
        self.feed.typed = [(0, "stop"), (0, "give")]
        self.send = call("ben-desk", "send W ok", 2, saved(3))
        self.refusal: Json = {"outcome": "refused", "reason": "position_taken"}
        self.strict = call("ben-desk", "send W late --strict", 4, self.refusal)
        self.read = call("ben-desk", "read W --last 9", 6, *chain())
        self.final = call("ben-new", "read W", 20, *chain())
        self.calls = [self.feed, self.send, self.strict, self.read, self.final]
        self.outages = [(10.0, 15.0)]
        self.add_handover()

    def add_handover(self) -> None:
        self.urgent = message(1, "fay", "d1") | {"urgent": True, "acknowledged_by": ["gus"]}
        self.answer = message(2, "gus", "") | {"kind": "acknowledgement", "cites": 1}
        self.handover = call("fay-new", "read H", 20, self.urgent, self.answer)
        self.opened = call("fay-new", "opened H 1 d1", 22)
        handovers = [{"number": number, "time": number, "holder": "gus"} for number in (2, 1)]
        self.rota = call("fay-new", "oncall R --record", 24, *handovers)
        self.calls += [self.handover, self.opened, self.rota]
        self.calls.append(call("fay-desk", "send H d1 --urgent --file scan", 0, saved(1)))
        self.calls.append(call("gus-desk", "acknowledge H 1", 2, saved(2)))
        self.calls.append(call("gus-desk", "oncall R --take", 4, {"since": 2}))

    def broken(self) -> list[str]:
        history = judge.History(self.calls, self.outages)
        return [promise.__name__ for promise in judge.PROMISES if list(promise(history))]

    def test_a_sound_record_passes(self) -> None:
        self.assertEqual([], self.broken())

    def test_a_receipt_for_another_hash(self) -> None:
        self.send.printed[0][1]["hash"] = "other"
        self.assertEqual(["saved_stays"], self.broken())

    def test_a_duplicate(self) -> None:
        self.final.printed.append((21, message(4, "ada", "give")))
        self.assertEqual(["exactly_once"], self.broken())

    def test_a_refused_send_that_lands(self) -> None:
        self.final.printed.append((21, message(4, "ben", "late", True)))
        self.assertIn("exactly_once", self.broken())

    def test_a_send_that_never_ends(self) -> None:
        self.refusal["outcome"] = "pending"
        self.assertEqual(["exactly_once"], self.broken())

    def test_a_needless_refusal(self) -> None:
        self.refusal["reason"] = "expired"
        self.assertEqual(["refused_for_cause"], self.broken())

    def test_a_message_that_nobody_sent(self) -> None:
        self.final.printed.append((21, message(4, "ada", "forged")))
        self.assertEqual(["unaltered"], self.broken())

    def give_up_on_a_message_that_lands(self) -> Json:
        self.send.args += ["--expiry", "1"]
        self.final.printed[2][1]["despite"] = "expired"
        remark = message(4, "ben", "") | {"kind": "expired", "cites": 3}
        self.final.printed.append((21, remark))
        rows = [{"index": each["index"], "hash": each["hash"]} for each in chain()]
        self.calls.append(call("fay-browser", "read W", 22, *rows))
        self.assertEqual([], self.broken())
        return remark

    def test_giving_up_for_no_reason(self) -> None:
        self.give_up_on_a_message_that_lands()
        self.send.args.remove("--expiry")
        self.assertEqual(["given_up_for_cause"], self.broken())

    def test_giving_up_for_someone_else(self) -> None:
        self.give_up_on_a_message_that_lands()["sender"] = "ada"
        self.assertEqual(["given_up_for_cause"], self.broken())

    def test_words_in_a_remark(self) -> None:
        self.give_up_on_a_message_that_lands()["body"] = "forged"
        self.assertEqual(["given_up_for_cause"], self.broken())

    def test_a_remark_that_marks_nothing(self) -> None:
        self.give_up_on_a_message_that_lands()
        del self.final.printed[2][1]["despite"]
        self.assertEqual(["given_up_for_cause"], self.broken())

    def test_a_reader_who_has_the_remark_and_not_the_mark(self) -> None:
        remark = self.give_up_on_a_message_that_lands()
        self.calls.append(call("ada-desk", "read W", 22, *chain(), remark))
        self.assertEqual(["one_history"], self.broken())

    def test_swapped_lines(self) -> None:
        self.feed.typed.reverse()
        self.feed.printed.reverse()
        self.assertEqual(["sender_order"], self.broken())

    def test_two_histories(self) -> None:
        self.read.printed[1][1]["hash"] = "other"
        self.assertEqual(["one_history"], self.broken())

    def test_a_browser_with_another_history(self) -> None:
        rows = [{"index": each["index"], "hash": each["hash"]} for each in chain()]
        self.calls.append(call("fay-browser", "read W", 8, *rows))
        self.assertEqual([], self.broken())
        rows[1]["hash"] = "other"
        self.assertEqual(["one_history"], self.broken())

    def test_a_gap(self) -> None:
        del self.read.printed[1]
        self.assertEqual(["no_gaps"], self.broken())

    def test_reading_after_removal(self) -> None:
        self.calls.append(call("ada-desk", "remove W dan", 1, saved(2)))
        self.calls.append(call("dan-desk", "read W", 8, *chain()))
        self.assertEqual(["no_gaps"], self.broken())

    def test_an_older_read(self) -> None:
        self.calls.append(call("ben-desk", "read W --last 9", 8, *chain()[:2]))
        self.assertEqual(["never_backwards", "reads_are_current"], self.broken())

    def test_a_missing_mark(self) -> None:
        for read in (self.read, self.final):
            read.printed[2][1]["crossed"] = False
        self.assertEqual(["crossed"], self.broken())

    def test_a_needless_mark(self) -> None:
        self.calls.insert(1, call("ben-desk", "read W --last 9", 1, *chain()[:2]))
        self.assertEqual(["crossed"], self.broken())

    def test_a_missing_mark_after_a_message_was_skipped(self) -> None:
        self.calls.insert(1, call("ben-desk", "read W --last 1", 1, chain()[1]))
        self.assertEqual([], self.broken())
        self.test_a_missing_mark()

    def test_another_file(self) -> None:
        self.opened.args[3] = "d2"
        self.assertEqual(["files_stay"], self.broken())

    def test_a_lost_file(self) -> None:
        self.calls.remove(self.opened)
        self.assertEqual(["files_stay"], self.broken())

    def test_lost_urgency(self) -> None:
        self.urgent["urgent"] = False
        self.assertEqual(["unaltered"], self.broken())

    def test_a_second_acknowledgement(self) -> None:
        self.handover.printed.append((21, self.answer | {"index": 3}))
        self.assertEqual(["acknowledged_once"], self.broken())

    def test_an_acknowledgement_that_does_not_count(self) -> None:
        self.urgent["acknowledged_by"] = []
        self.assertEqual(["acknowledged_once"], self.broken())

    def test_a_lost_handover(self) -> None:
        del self.rota.printed[0]
        self.assertEqual(["handovers_stay"], self.broken())

    def test_swapped_handovers(self) -> None:
        self.rota.printed.reverse()
        self.assertEqual(["handovers_stay"], self.broken())

    def test_a_failed_sign_in_whose_message_lands(self) -> None:
        self.calls.append(Call("fay-pc", "send H hi --shared page".split(), 6, 7, ERROR))
        self.assertEqual([], self.broken())
        self.handover.printed.append((21, message(3, "fay", "hi")))
        self.assertEqual(["unaltered"], self.broken())

    def test_a_receipt_without_a_majority(self) -> None:
        self.outages.append((1.5, 3.5))
        self.assertEqual(["no_minority"], self.broken())

    def test_an_alarm(self) -> None:
        self.read.status = ALARM
        self.assertEqual(["no_false_alarm"], self.broken())

    def test_an_error(self) -> None:
        self.read.status = 1
        self.assertEqual(["no_errors"], self.broken())
