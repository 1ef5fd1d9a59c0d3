"""Judges a record against each promise, and exits with 1 if any is broken."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .calls import ALARM, ERROR, PENDING, REFUSED, SAVED, Call, Json, load

Faults = Iterator[str]


@dataclass
class Send:
    text: str
    call: Call  # The first, if it was retried.
    began: float
    answers: list[tuple[float, Json]] = field(default_factory=list)

    @property
    def conversation(self) -> str:
        return self.call.args[1]

    def told(self, outcome: str) -> list[tuple[float, Json]]:
        return [(at, answer) for at, answer in self.answers if answer["outcome"] == outcome]


class History:
    def __init__(self, calls: list[Call], outages: list[tuple[float, float]]) -> None:
        self.calls = [call for call in calls if not is_turned_away(call)]
        self.outages = outages
        self.reads = [call for call in calls if call.args[0] == "read"]
        self.sends: dict[str, Send] = {}
        for call in self.calls:
            if call.args[0] == "send":
                self._note(call)
        # What the relay gave at the end to a device that had nothing.
        self.chains = {
            read.args[1]: shown(read) for read in self.reads if read.device.endswith("-new")
        }
        self.landed = {message["body"]: message for _, message in self.messages()}
        # The index of the remark by which a device says that it had given up on a message.
        self.given_up = {
            (where, remark["cites"]): remark["index"] for where, remark in self.messages("expired")
        }
        self.removals = {
            (call.args[1], call.args[2]): answer["index"]
            for call in calls
            if call.args[0] == "remove" and call.status == SAVED
            for _, answer in call.printed
        }

    def _note(self, call: Call) -> None:
        for number, (at, text) in enumerate(call.typed or [(call.began, call.args[2])]):
            self.sends.setdefault(text, Send(text, call, at)).answers += call.printed[
                number : number + 1
            ]

    def messages(self, kind: str = "message") -> Iterator[tuple[str, Json]]:
        for conversation, chain in self.chains.items():
            yield from ((conversation, each) for each in chain.values() if each["kind"] == kind)

    def due(self, read: Call) -> list[int]:
        """The indexes of the messages that its user may see."""
        removal = self.removals.get((read.args[1], read.user), sys.maxsize)
        chain = self.chains[read.args[1]]
        marks = {"expired"} if read.device.endswith("-browser") else set()  # They are not rows.
        return [index for index in chain if index < removal and chain[index]["kind"] not in marks]

    def seen_before(self, send: Send) -> set[int]:
        reads = [
            read
            for read in self.reads
            if (read.device, read.args[1]) == (send.call.device, send.conversation)
        ]
        return {index for read in reads if read.ended <= send.began for index in shown(read)}


def is_turned_away(call: Call) -> bool:
    """Signing in and taking a role need the authority, and a rival may take the role first."""
    return call.status == ERROR and not call.printed and bool({"--shared", "--take"} & {*call.args})


def shown(read: Call) -> dict[int, Json]:
    return {message["index"]: message for _, message in read.printed}


def saved_stays(history: History) -> Faults:
    for send in history.sends.values():
        for _, receipt in send.told("saved"):
            found = history.chains[send.conversation].get(receipt["index"], {})
            if (found.get("hash"), found.get("body")) != (receipt["hash"], send.text):
                yield f"{receipt} is now {found}"


def exactly_once(history: History) -> Faults:
    copies = Counter(message["body"] for _, message in history.messages())
    for send in history.sends.values():
        saved, refused = bool(send.told("saved")), bool(send.told("refused"))
        if saved == refused or copies[send.text] != saved:
            yield f"'{send.text}' landed {copies[send.text]} times, and was answered {send.answers}"


def refused_for_cause(history: History) -> Faults:
    causes = {"position_taken": "--strict", "expired": "--expiry"}
    for send in history.sends.values():
        for _, refusal in send.told("refused"):
            if causes.get(refusal["reason"]) not in send.call.args:
                yield f"{send.call.device} was told {refusal}"


def unaltered(history: History) -> Faults:
    for conversation, chain in history.chains.items():
        for message in chain.values():
            if message["kind"] in ("acknowledgement", "expired"):
                continue
            send = history.sends.get(message["body"])
            sent = send and (send.call.user, send.conversation, "--urgent" in send.call.args)
            if sent != (message["sender"], conversation, message["urgent"]):
                yield f"nobody sent {message}"


def given_up_for_cause(history: History) -> Faults:
    """Only a brief send is said to have gone though it had expired: once, and by its author."""
    for conversation, remark in history.messages("expired"):
        cited = history.chains[conversation].get(remark["cites"], {})
        send = history.sends.get(cited.get("body", ""))
        if (
            not send
            or "--expiry" not in send.call.args
            or remark["sender"] != cited["sender"]
            or remark["body"]
            or remark["urgent"]
            or remark["index"] != history.given_up[conversation, remark["cites"]]
        ):
            yield f"nothing called for {remark}"
    for conversation, message in history.messages():
        mark = "expired" if (conversation, message["index"]) in history.given_up else None
        if message.get("despite") != mark:
            yield f"the remarks and the mark disagree on {message}"


def sender_order(history: History) -> Faults:
    for call in history.calls:
        indexes = [
            history.landed[text]["index"] for _, text in call.typed if text in history.landed
        ]
        if indexes != sorted(indexes):
            yield f"the lines of {call.device} landed out of order in {call.args[1]}"


def one_history(history: History) -> Faults:
    for read in history.reads:
        for _, message in read.printed:
            final = history.chains[read.args[1]].get(message["index"], {})
            remark = history.given_up.get((read.args[1], message["index"]))
            if remark and "despite" not in message:
                if "--follow" in read.args or remark not in shown(read):  # It came later.
                    final = {name: final[name] for name in final if name != "despite"}
            if read.device.endswith("-browser"):  # It shows fewer fields.
                final = {name: final.get(name) for name in message}
            if message != final:
                yield f"only {read.device} was shown {message}"


def no_gaps(history: History) -> Faults:
    """Also fails a removed member who is shown more, and a full read that stops short."""
    for read in history.reads:
        indexes = [message["index"] for _, message in read.printed]
        due = history.due(read)
        if "--last" in read.args:
            due = [index for index in due if indexes and indexes[0] <= index <= indexes[-1]]
        if indexes != due:
            yield f"{read.device} was shown {len(indexes)} messages for {len(due)} by {read.args}"


def never_backwards(history: History) -> Faults:
    newest: dict[tuple[str, str], int] = {}
    for read in history.reads:
        if read.printed and not read.killed:
            view, index = (read.device, read.args[1]), max(shown(read))
            if index < newest.get(view, 0):
                yield f"{read.device} went back from {newest[view]} to {index} at {read.began}"
            newest[view] = index


def reads_are_current(history: History) -> Faults:
    """A read that succeeds shows all that was saved before it began."""
    receipts = [
        (send.conversation, at, answer["index"])
        for send in history.sends.values()
        for at, answer in send.told("saved")
    ]
    for read in history.reads:
        if read.status == 0 and (read.args[1], read.user) not in history.removals:
            saved = max(
                (
                    index
                    for where, at, index in receipts
                    if where == read.args[1] and at < read.began
                ),
                default=0,
            )
            if max(shown(read), default=0) < saved:
                yield f"{read.device} was not shown {saved} at {read.began}"


def crossed(history: History) -> Faults:
    """Judged for sends by hand, whose authors read only between them. Skipped is unseen."""
    for send in history.sends.values():
        message = history.landed.get(send.text)
        if message and not send.call.typed:
            read = history.seen_before(send)
            seen = max(read, default=0)
            unseen = [
                other
                for index, other in history.chains[send.conversation].items()
                if index < message["index"] and index not in read and other["kind"] == "message"
            ]
            between = [other for other in unseen if other["index"] > seen]
            crossing = any(other["sender"] != message["sender"] for other in unseen)
            if (
                message["index"] <= seen
                or message["crossed"] != crossing
                or (between and "--strict" in send.call.args)
            ):
                yield f"{message} was written after {seen} by {send.call.args}"


def files_stay(history: History) -> Faults:
    """Whoever opens a file gets what was sent, and the new device opens them all."""
    opened = [call for call in history.calls if call.args[0] == "opened"]
    for call in opened:
        _, conversation, index, digest = call.args
        if not history.chains[conversation].get(int(index), {}).get("body", "").endswith(digest):
            yield f"{call.device} found {digest} in the file of message {index}"
    at_the_end = {int(call.args[2]) for call in opened if call.device.endswith("-new")}
    for send in history.sends.values():
        for _, receipt in send.told("saved"):
            if "--file" in send.call.args and receipt["index"] not in at_the_end:
                yield f"{receipt} has lost its file"


def acknowledged_once(history: History) -> Faults:
    told = {
        (call.args[1], int(call.args[2]), call.user, answer["index"])
        for call in history.calls
        for _, answer in call.printed
        if call.args[0] == "acknowledge" and answer["outcome"] == "saved"
    }
    landed = {
        (conversation, remark["cites"], remark["sender"], remark["index"])
        for conversation, remark in history.messages("acknowledgement")
    }
    for difference in told ^ landed:
        yield f"the receipts and the chain disagree on the acknowledgement {difference}"
    for conversation, message in history.messages():
        users = [user for *cited, user, _ in landed if cited == [conversation, message["index"]]]
        if sorted(users) != sorted(message.get("acknowledged_by", [])):
            yield f"{users} acknowledged {message}"


def handovers_stay(history: History) -> Faults:
    """The last record numbers them without a gap, and has each one that its taker was told of."""
    calls = [call for call in history.calls if call.args[0] == "oncall"]
    record = [each for call in calls if "--record" in call.args for _, each in call.printed]
    if [each["number"] for each in record] != list(range(len(record), 0, -1)):
        yield f"the handovers are out of order: {record}"
    kept = Counter((each["time"], each["holder"]) for each in record)
    for call in calls:
        for _, role in call.printed:
            if "--take" in call.args and kept[role["since"], call.user] != 1:
                yield f"{call.device} was told {role}, which is not on record once"


def no_minority(history: History) -> Faults:
    for send in history.sends.values():
        for at, receipt in send.told("saved"):
            if any(began <= send.began and at <= ended for began, ended in history.outages):
                yield f"{receipt} was sent and saved with no majority"


def no_false_alarm(history: History) -> Faults:
    for call in history.calls:
        alarmed = [
            line
            for _, line in call.printed
            if line.get("alarms") or line.get("state") in ("broken_link", "forked")
        ]
        if alarmed or call.status == ALARM:
            yield f"{call.device} accused the relay: {alarmed} {call.errors}"


def no_errors(history: History) -> Faults:
    for call in history.calls:
        if not call.killed and call.status not in (SAVED, REFUSED, PENDING, ALARM):
            yield f"{call.args} on {call.device} exited with {call.status}: {call.errors}"


PROMISES: list[Callable[[History], Faults]] = [
    saved_stays, exactly_once, refused_for_cause, unaltered, given_up_for_cause, sender_order,
    one_history, no_gaps, never_backwards, reads_are_current, crossed, files_stay,
    acknowledged_once, handovers_stay, no_minority, no_false_alarm, no_errors,
]  # fmt: skip


def summary(history: History) -> str:
    sends = history.sends.values()
    waits = [send.told("saved")[0][0] - send.began for send in sends if send.told("saved")]
    stranded = sum(
        any(began <= send.began <= ended for began, ended in history.outages) for send in sends
    )
    refused = sum(bool(send.told("refused")) for send in sends)
    killed = sum(call.killed and call.args[0] in ("send", "kill") for call in history.calls)
    lines = sum(len(read.printed) for read in history.reads)
    done = Counter(word for call in history.calls if call.status == SAVED for word in call.args)
    return (
        f"{len(sends)} sends: {len(waits)} saved, {refused} refused, "
        f"{stranded} begun with no majority. The slowest took {max(waits, default=0):.1f} s. "
        f"{killed} senders were killed. {len(history.reads)} reads showed {lines} messages. "
        f"{done['--file']} urgent files, {done['--take']} handovers, {done['--shared']} sign-ins."
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a calls.jsonl")
    parser.add_argument(
        "--no-majority",
        nargs=2,
        type=float,
        action="append",
        default=[],
        metavar=("FROM", "UNTIL"),
        help="seconds since 1970 between which no shard had a majority",
    )
    options = parser.parse_args()
    history = History(load(options.record), options.no_majority)
    if not history.landed:
        sys.exit("The record is incomplete: no new device read the conversations at the end.")
    print(summary(history))
    broken = False
    for promise in PROMISES:
        faults = list(promise(history))
        broken |= bool(faults)
        print(
            f"{promise.__name__}: {f'BROKEN {len(faults)} times' if faults else 'kept'}",
            *faults[:3],
            sep="\n  ",
        )
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())
