#!/usr/bin/env python3
"""Posts lab results to a ward, and repeats one when someone asks "result A1002".

    lab_bot.py CONVERSATION_ID RESULTS_FILE POSITION_FILE CHAINMAIL [OPTION...]

Each line of the results is accession|patient|result|flag. The file may grow or be replaced while
the bot runs. The bot may be killed at any moment and started again. It posts nothing twice, because
each message's id follows from what caused it, and it misses no question, because its position
passes one only once the answer is saved. Lines are best appended, or the file replaced in one move.
"""

import contextlib
import glob
import hashlib
import json
import os
import queue
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from itertools import dropwhile
from pathlib import Path
from stat import S_IWUSR
from typing import NamedTuple, TypedDict

# A result is still wanted after an outage.
EXPIRY_SECONDS = 12 * 60 * 60
POLL_SECONDS = 0.5
# A last line with no newline may be half written, until the file has been still for this long.
STILL_SECONDS = 2
# A sample whose last lines have gone may be half rewritten. After this long the ward is told of the doubt.
REWRITE_SECONDS = 30
# A result whose fate is unknown may yet be handed back. After this long it is posted anew.
RETRY_SECONDS = 30
# Marks a Doubt in the journal.
DOUBT = "doubt"


class Event(TypedDict, total=False):
    """The fields that this bot reads, of those that `chainmail pipe` prints."""

    event: str
    ref: str | None
    text: str
    conversation: str
    successor: str
    index: int
    hash: str
    body: str | None
    corrected_by: int | None
    unreadable: str
    disowned: bool
    outcome: str
    reason: str
    fate_unknown: bool


class Result(NamedTuple):
    accession: str
    text: str
    critical: bool


class Doubt(Result):
    """Says that a sample's last result has left the file, and claims no other in its place."""


class Pipe:
    """Reads and writes on threads of its own, so that neither ever waits for the other."""

    def __init__(self, launcher: str, options: list[str], conversation: str) -> None:
        self.conversation = conversation
        self.process = subprocess.Popen(
            [launcher, "pipe", *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
        )
        self.requests: queue.SimpleQueue[str] = queue.SimpleQueue()
        self.events: queue.SimpleQueue[Event] = queue.SimpleQueue()
        threading.Thread(target=self.write, daemon=True).start()
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        for line in self.process.stdout or ():
            self.events.put(json.loads(line))
        self.events.put({"event": "end"})

    def write(self) -> None:
        while True:
            print(self.requests.get(), file=self.process.stdin, flush=True)

    def ask(self, op: str, ref: str, **fields: object) -> None:
        request: dict[str, object] = {"op": op, "ref": ref, "conversation": self.conversation, **fields}
        self.requests.put(json.dumps(request))

    def send(self, cause: str, ref: str, text: str, **fields: object) -> None:
        send_id = hashlib.sha256(f"{self.conversation}|{cause}".encode()).hexdigest()[:32]
        self.ask("send", ref, id=send_id, text=text, expiry=EXPIRY_SECONDS, **fields)


class Position:
    """The first index of one conversation that has not been dealt with for good."""

    def __init__(self, file: Path) -> None:
        self.file = file
        self.next = int(file.read_text()) if file.exists() else 0
        self.unfinished: set[int] = set()

    def save(self) -> None:
        draft = self.file.with_name(self.file.name + ".new")
        with draft.open("w") as out:
            print(min(self.unfinished, default=self.next), file=out, flush=True)
            os.fsync(out.fileno())
        draft.replace(self.file)


class ResultsFile:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.version: tuple[int, ...] = ()
        file.stat()  # A wrong path is an error at the start.
        self.reported: set[str] = set()
        self.still_seconds = 0.0

    def read_if_changed(self, known: Callable[[str], list[Result]]) -> list[Result] | None:
        try:
            stat = self.file.stat()
            self.still_seconds = abs(time.time() - stat.st_mtime)
            still = self.still_seconds > STILL_SECONDS
            version = (*identity(stat), still)
            if version == self.version:
                return None
            lines = self.file.read_text(encoding="utf-8-sig", errors="replace").split("\n")
        except FileNotFoundError:
            return None  # It is being replaced.
        self.version = version
        results: list[Result] = []
        for number, line in enumerate(lines if still else lines[:-1], 1):
            match [field.strip() for field in line.split("|")]:
                case [""]:
                    pass
                case [accession, patient, value, flag] if "\ufffd" not in line:
                    critical = Result(accession.upper(), f"{accession} {patient}: {value}", True)
                    # A writer may have stalled within the flag of a result that was posted before.
                    may_be_cut = number == len(lines) and "critical".startswith(flag.lower())
                    is_cut = may_be_cut and known(critical.accession).count(critical) > results.count(critical)
                    is_critical = is_cut or flag.lower() == "critical"
                    results.append(critical._replace(critical=is_critical))
                case _ if line not in self.reported:
                    self.reported.add(line)
                    report(f"line {number} of {self.file} is not accession|patient|result|flag in UTF-8")
        return results

    def is_being_written(self) -> bool:
        """Whether a process has it open to write. Linux shows that for the processes of one's own user."""
        path = str(self.file.resolve())
        for link in glob.glob("/proc/[0-9]*/fd/*"):
            with contextlib.suppress(OSError):
                if os.readlink(link) == path and os.lstat(link).st_mode & S_IWUSR:
                    return True
        return False

    def has_changed(self) -> bool:
        try:
            return self.version[:3] != identity(self.file.stat())
        except FileNotFoundError:
            return True


class Journal:
    """A list of records that outlasts a crash."""

    def __init__(self, file: Path) -> None:
        self.out = file.open("a+", encoding="utf-8")
        self.out.seek(0)
        whole, newline, _ = self.out.read().rpartition("\n")
        self.out.truncate(len(whole + newline))  # A crash may have cut the last line short.
        self.earlier: list[str] = whole.splitlines()

    def add(self, records: Iterable[object]) -> None:
        self.out.writelines(json.dumps(record) + "\n" for record in records)
        self.out.flush()
        os.fsync(self.out.fileno())


class Post(NamedTuple):
    ref: str
    result: Result


class Posts:
    """The results of each sample, in order. One may come back after an amendment.

    Each is in the journal before it is sent, and waits for the outcome of its sample's last. So a
    restart repeats the same ids, and can never put a result after the one that amended it.
    """

    def __init__(self, pipe: Pipe, position_file: str) -> None:
        self.pipe = pipe
        self.taken = Journal(Path(f"{position_file}.posted"))
        self.outcomes = Journal(Path(f"{position_file}.outcomes"))
        self.listings = Journal(Path(f"{position_file}.listed"))
        self.last_listed = {
            sample: [Result(*line) for line in lines] for sample, lines in map(json.loads, self.listings.earlier)
        }
        self.history: defaultdict[str, list[Result]] = defaultdict(list)
        self.waiting: defaultdict[str, deque[Post]] = defaultdict(deque)
        self.unsettled: dict[str, Post] = {}
        self.resting: dict[str, tuple[Post, float]] = {}
        outcomes = [(ref, saved) for ref, saved in map(json.loads, self.outcomes.earlier)]
        self.failures = Counter(ref for ref, saved in outcomes if not saved)
        # One whose fate was unknown may have been handed back since, so its last id is asked about first.
        self.doubted = set(self.failures)
        done = {ref for ref, saved in outcomes if saved}
        for accession, text, critical, *has_outcome in map(json.loads, self.taken.earlier):
            waiting = self.waiting[accession]
            if waiting and self.failures[waiting[-1].ref]:
                waiting.pop()  # A result that failed is tried anew only while it is the latest.
            post = self.take((Doubt if has_outcome == [DOUBT] else Result)(accession, text, critical))
            # Earlier releases wrote a line only once its result had settled.
            if has_outcome and post.ref not in done:
                waiting.append(post)
        for accession in self.waiting:
            self.send_next(accession)

    def take(self, result: Result) -> Post:
        history = self.history[result.accession]
        history.append(result)
        return Post(f"result {result.accession} {len(history) - 1}", result)

    def post_what_is_new(self, results: list[Result]) -> None:
        listed = by_sample(results)
        old = {sample: self.count_told(sample, lines) for sample, lines in listed.items()}
        new = []
        for result in results:
            old[result.accession] -= 1
            if old[result.accession] < 0:
                new.append(result)
        self.post(new)
        if changed := [(sample, lines) for sample, lines in listed.items() if lines != self.last_listed.get(sample)]:
            self.listings.add(changed)
            self.last_listed.update(changed)

    def count_told(self, accession: str, lines: list[Result]) -> int:
        """A line is posted again, with those after it, if it has taken another's place or ends a doubt."""
        known, before = self.known(accession), self.last_listed.get(accession, lines)
        told = overlap(known, lines)
        if any(line not in lines for line in before):
            rest = list(dropwhile(before.__contains__, lines))
            if rest != known[-len(rest) :]:
                told = min(told, len(lines) - len(rest))
        return min(told, len(lines) - 1) if self.is_in_doubt(accession) else told

    def is_in_doubt(self, accession: str) -> bool:
        return any(isinstance(last, Doubt) for last in self.history.get(accession, [])[-1:])

    def post_doubts(self, last_listed: list[Result]) -> None:
        doubts: list[Result] = []
        for listed in last_listed:
            sample, gone = listed.accession, self.known(listed.accession)[-1]
            text = (
                f"{sample} is uncertain: ask the laboratory. Its file has lost {quoted(gone)} and now ends"
                f" with the earlier {quoted(listed)}, but may be half written."
            )
            doubt = Doubt(sample, text, listed.critical or gone.critical)
            if doubt != self.history[sample][-1]:
                doubts.append(doubt)
        self.post(doubts)

    def post(self, new: list[Result]) -> None:
        if new:
            self.taken.add([*result, DOUBT if isinstance(result, Doubt) else True] for result in new)
        for result in new:
            self.resting.pop(result.accession, None)
            self.waiting[result.accession].append(self.take(result))
            self.send_next(result.accession)

    def send_next(self, accession: str) -> None:
        if (waiting := self.waiting[accession]) and waiting[0].ref not in self.unsettled:
            ref, result = self.unsettled[waiting[0].ref] = waiting[0]
            # An id that was refused stays refused.
            cause = json.dumps([ref, *result]) + "+" * (self.failures[ref] - (ref in self.doubted))
            self.pipe.send(cause, ref, result.text, urgent=result.critical, feed=True)

    def on_settled(self, ref: str, event: Event) -> None:
        """One that failed is posted again, at the next start if not sooner, unless it has been amended by then."""
        post, saved = self.unsettled.pop(ref), event.get("outcome") == "saved"
        accession = post.result.accession
        doubted = ref in self.doubted
        self.doubted.discard(ref)
        if saved or not doubted or len(self.waiting[accession]) > 1:
            self.outcomes.add([[ref, saved]])
            self.waiting[accession].popleft()
            if is_worth_repeating(event) and not self.waiting[accession]:
                self.resting[accession] = post, time.monotonic()
        self.send_next(accession)

    def repeat_what_failed(self) -> None:
        for accession, (post, since) in list(self.resting.items()):
            if time.monotonic() - since >= RETRY_SECONDS:
                del self.resting[accession]
                self.failures[post.ref] += 1
                self.doubted.add(post.ref)
                self.waiting[accession].append(post)
                self.send_next(accession)

    def known(self, accession: str) -> list[Result]:
        return [result for result in self.history.get(accession, []) if result.text and not isinstance(result, Doubt)]

    def latest(self, accession: str) -> str:
        if accession.upper() not in self.history:
            accession = accession.rstrip(".,?!") or accession
        history = self.history.get(accession.upper())
        return (history[-1].text if history else "") or f"No result yet for {accession}"


class Rewrites:
    """Holds back a sample whose lines stop short of where they ended before.

    A file that is being written anew looks just like one in which an amendment was withdrawn, however
    long it stays so. The earlier result is therefore never posted as if it stood.
    """

    def __init__(self, posts: Posts, file: ResultsFile) -> None:
        self.file = file
        self.stalled = False
        self.whole = {sample: posts.known(sample) for sample in posts.history}
        self.held: dict[str, tuple[list[Result], float]] = {}

    def pass_on(self, results: list[Result], still_seconds: float) -> list[Result]:
        before, self.held = self.held, {}
        listed = by_sample(results)
        for sample, lines in listed.items():
            if stops_short(lines, self.whole.get(sample, [])):
                unchanged = sample in before and before[sample][0] == lines
                self.held[sample] = before[sample] if unchanged else (lines, time.monotonic() - still_seconds)
            elif lines != self.whole.get(sample, [])[: len(lines)]:
                self.whole[sample] = lines
        for sample in before.keys() - listed.keys():
            report(f"{sample} went back to an earlier result and then left the file, so that was not posted")
        return [result for result in results if result.accession not in self.held]

    def overdue(self) -> list[Result]:
        """The last line of each sample that has been held for too long to say nothing."""
        due = [sample for sample, (_, since) in self.held.items() if time.monotonic() - since > REWRITE_SECONDS]
        was_stalled, self.stalled = self.stalled, bool(due) and self.file.is_being_written()
        if self.stalled and not was_stalled:
            report(f"{', '.join(due)} went back to an earlier result, which waits while the file is open for writing")
        # A writer may have finished since the file was read.
        if self.stalled or self.file.has_changed():
            return []
        return [self.held.pop(sample)[0][-1] for sample in due]


def is_worth_repeating(outcome: Event) -> bool:
    return bool(outcome.get("fate_unknown")) or outcome.get("reason") in ("expired", "earlier_send_voided")


def quoted(result: Result) -> str:
    flag = "[critical] " if result.critical else ""
    return f'"{flag}{result.text}"'


def identity(stat: os.stat_result) -> tuple[int, int, int]:
    return stat.st_ino, stat.st_mtime_ns, stat.st_size


def by_sample(results: list[Result]) -> dict[str, list[Result]]:
    listed: defaultdict[str, list[Result]] = defaultdict(list)
    for result in results:
        listed[result.accession].append(result)
    return listed


def is_among(some: list[Result], results: list[Result]) -> bool:
    """Whether they are all there, in that order."""
    rest = iter(results)
    return all(result in rest for result in some)


def stops_short(lines: list[Result], before: list[Result]) -> bool:
    return is_among(lines, before) and lines[-1] != before[-1]


def overlap(posted: list[Result], listed: list[Result]) -> int:
    """How many of the first that are listed were posted. The last counts only if it was posted last."""
    known = [n for n in range(1, len(listed) + 1) if is_among(listed[:n], posted)]
    ends = [n for n in known if listed[n - 1 : n] == posted[-1:]]
    return max(ends or [n for n in known if n < len(listed)], default=0)


def report(problem: str) -> None:
    print(problem, file=sys.stderr, flush=True)


class Answers:
    """An id that failed stays so. A restart goes through the same ids, as far as the one that was saved."""

    def __init__(self, pipe: Pipe, posts: Posts) -> None:
        self.pipe = pipe
        self.posts = posts
        self.asked: dict[str, tuple[Event, int]] = {}

    def give(self, message: Event, failures: int = 0) -> bool:
        """False if the message is not a question."""
        stands = message["corrected_by"] is None and not message.get("disowned")
        match (message["body"] or "").split():
            case [word, accession] if word.lower() == "result" and stands:
                where, index, text = message["conversation"], message["index"], self.posts.latest(accession)
                ref, cause = f"answer {where} {index}", message["hash"] + text + "+" * failures
                self.asked[ref] = message, failures
                self.pipe.send(cause, ref, text, conversation=where, reply=index, seen=index)
                return True
        return False

    def on_settled(self, ref: str, event: Event) -> None:
        message, failures = self.asked.pop(ref)
        if is_worth_repeating(event):
            self.give(message, failures + 1)


def main(conversation: str, results_file: str, position_file: str, *command: str) -> None:
    results = ResultsFile(Path(results_file))
    positions = {conversation: Position(Path(position_file))}
    pipe = Pipe(command[0], list(command[1:]), conversation)
    posts = Posts(pipe, position_file)
    answers = Answers(pipe, posts)
    rewrites = Rewrites(posts, results)
    pipe.ask("follow", "follow", **{"from": positions[conversation].next})

    while True:
        if (listed := results.read_if_changed(posts.known)) is not None:
            posts.post_what_is_new(rewrites.pass_on(listed, results.still_seconds))
        posts.post_doubts(rewrites.overdue())
        posts.repeat_what_failed()
        try:
            event = pipe.events.get(timeout=POLL_SECONDS)
        except queue.Empty:
            continue
        ref, saved = event.get("ref") or "", event.get("outcome") == "saved"
        # One that is still pending as the pipe ends is repeated under its id at the next start.
        if ref in posts.unsettled and (event.get("outcome") != "pending" or event.get("fate_unknown")):
            posts.on_settled(ref, event)
        elif ref in answers.asked:
            answers.on_settled(ref, event)
        if event["event"] == "end":
            sys.exit(pipe.process.wait())
        elif event["event"] == "restored":
            # The follow goes on in a successor, from its start and with indexes of its own.
            positions[event["successor"]] = Position(Path(f"{position_file}.{event['successor']}"))
        elif event["event"] == "message":
            position, index = positions[event["conversation"]], event["index"]
            if index >= position.next:
                position.next = index + 1
                # One that waits for its key comes again as "unlocked".
                if event.get("unreadable") == "awaiting_key" or answers.give(event):
                    position.unfinished.add(index)
                position.save()
        elif event["event"] == "unlocked":
            position, index = positions[event["conversation"]], event["index"]
            if index in position.unfinished and not answers.give(event):
                position.unfinished.discard(index)
                position.save()
        elif not saved:
            report(f"{ref} {event.get('reason') or event.get('text')}")
            if event["event"] == "error" and ref == "follow":
                sys.exit(1)
        elif ref.startswith("answer "):
            _, where, answered = ref.split()
            positions[where].unfinished.discard(int(answered))
            positions[where].save()


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
