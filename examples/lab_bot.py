#!/usr/bin/env python3
"""Posts lab results to a ward, and repeats one when someone asks "result A1002".

    lab_bot.py [--encoding NAME] CONVERSATION_ID RESULTS_FILE POSITION_FILE CHAINMAIL [OPTION...]

Each line of the results is accession|patient|result|flag. The file may grow or be replaced while
the bot runs. The bot may be killed at any moment and started again. It posts nothing twice, because
each message's id follows from what caused it, and it misses no question, because its position
passes one only once the answer is saved. Lines are best appended, or the file replaced in one move.

The file may be rotated. While the bot is down, it must stay in its folder, under a name such as
results.txt.1, results.txt.2.gz or results-20270108.txt. If it is not Unicode, name its encoding.
"""

import argparse
import codecs
import contextlib
import glob
import gzip
import hashlib
import json
import math
import os
import queue
import re
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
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
# A result names its own patient, so it goes again at once if refused for this.
RETAGGED = "patient_changed"
# Marks a Doubt in the journal.
DOUBT = "doubt"
# Marks a line in the journal that only keeps its place among its sample's, and is not posted again.
UNCHANGED = "unchanged"
BYTE_ORDER_MARKS = {codecs.BOM_UTF8: "utf-8-sig", codecs.BOM_UTF16_LE: "utf-16", codecs.BOM_UTF16_BE: "utf-16"}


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


@dataclass(frozen=True, eq=False)
class Result:
    accession: str
    text: str
    critical: bool
    # Any other than "critical" and "normal". None if it was not recorded, as by earlier releases.
    flag: str | None = None

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Result) and [*self] == [*other] and len({self.flag, other.flag} - {None}) < 2

    def __hash__(self) -> int:
        return hash((*self,))

    def __iter__(self) -> Iterator[object]:
        return iter((self.accession, self.text, self.critical))

    def shown(self) -> str:
        return f"{self.text} ({self.flag})" if self.flag else self.text

    def is_urgent(self) -> bool:
        return self.critical or bool(re.fullmatch("(?i)HH|LL|AA|(crit|panic).*", self.flag or ""))


class Doubt(Result):
    """Says that a sample's last result has left the file, and claims no other in its place."""


# The results of a sample that the ward has been told.
Known = Callable[[str], list[Result]]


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
    """It is held open, so that it can be finished wherever it is moved."""

    def __init__(self, file: Path, encoding: str) -> None:
        self.file = file
        self.encoding = encoding
        self.opened = file.open("rb", buffering=0)
        self.version: tuple[int, ...] = ()
        self.reported: set[str] = set()
        self.still_seconds = 0.0
        self.has_open_line = False

    def read_if_changed(self, known: Known) -> list[Result] | None:
        stat = os.fstat(self.opened.fileno())
        self.still_seconds = abs(time.time() - stat.st_mtime)
        still = self.still_seconds > STILL_SECONDS
        version = (*identity(stat), still)
        if version == self.version:
            return None
        lines = self.lines()
        self.version = version
        self.has_open_line = bool(lines[-1]) and not still
        results: list[Result] = []
        for number, line in enumerate(lines if still else lines[:-1], 1):
            match [part.strip() for part in line.split("|")]:
                case [""]:
                    pass
                case [accession, patient, value, flag] if "\ufffd" not in line:
                    critical = Result(accession.upper(), f"{accession} {patient}: {value}", True)
                    # A writer may have stalled within the flag of a result that was posted before.
                    may_be_cut = number == len(lines) and "critical".startswith(flag.lower())
                    is_cut = may_be_cut and known(critical.accession).count(critical) > results.count(critical)
                    is_critical = is_cut or flag.lower() == "critical"
                    other = "" if is_critical or flag.lower() == "normal" else flag
                    results.append(replace(critical, critical=is_critical, flag=other))
                case _ if line in self.reported:
                    pass
                case _ if "\ufffd" in line:
                    self.reported.add(line)
                    report(f"line {number} of {self.file} is not {self.encoding}. Name its encoding with --encoding")
                case _:
                    self.reported.add(line)
                    report(f"line {number} of {self.file} is not accession|patient|result|flag")
        return results

    def read_to_end(self, known: Known) -> list[Result] | None:
        """Waits for a last line that has no newline, which must not be posted after the next file's."""
        results = self.read_if_changed(known)
        if self.has_open_line:
            time.sleep(STILL_SECONDS + POLL_SECONDS)
            return self.read_if_changed(known)
        return results

    def lines(self) -> list[str]:
        self.opened.seek(0)
        data = gzip.decompress(self.opened.read()) if self.file.suffix == ".gz" else self.opened.read()
        encoding = next((name for mark, name in BYTE_ORDER_MARKS.items() if data.startswith(mark)), self.encoding)
        return re.split(r"\r\n?|\n", data.decode(encoding, errors="replace"))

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


class Rotation:
    """The file that has the name now, and those that had it before."""

    def __init__(self, file: Path, encoding: str, first_start: Path) -> None:
        self.file = file
        self.encoding = encoding
        self.current = ResultsFile(file, encoding)  # A wrong path is an error at the start.
        self.previous: ResultsFile | None = None
        first_start.open("a").close()
        self.since_ns = first_start.stat().st_mtime_ns
        stem, suffix, day = re.escape(file.stem), re.escape(file.suffix), r"[-_.]20\d\d-?\d\d-?\d\d[-_\d]*"
        self.names = re.compile(rf"{stem}(?:{suffix}\.(\d{{1,3}})|{suffix}{day}|{day}{suffix})(?:\.gz)?")
        self.read: set[tuple[int, int, int]] = set()
        self.at_start = {version for *_, version in self.unread()}

    def move_on(self) -> ResultsFile | None:
        """Gives the file that has just lost the name to another, if one has."""
        with contextlib.suppress(FileNotFoundError):
            if not os.path.samestat(self.file.stat(), os.fstat(self.current.opened.fileno())):
                oldest, self.previous, self.current = self.previous, self.current, ResultsFile(self.file, self.encoding)
                if oldest:
                    oldest.opened.close()
                return self.previous
        return None

    def earlier_listings(self, known: Known) -> Iterator[tuple[int, list[Result]]]:
        """Of the earlier files that have changed, oldest first. Those that lay there at the start come with their time."""
        if self.previous:
            yield 0, self.previous.read_if_changed(known) or []
        for written_ns, _, file, version in sorted(self.unread()):
            self.read.add(version)
            try:
                rotated = ResultsFile(file, self.encoding)
                with rotated.opened:
                    yield written_ns if version in self.at_start else 0, rotated.read_to_end(known) or []
            except FileNotFoundError:
                self.read.remove(version)  # It has been renamed again.
            except (OSError, EOFError, zlib.error) as problem:
                report(f"{file} may hold results, but cannot be read: {problem}")

    def unread(self) -> Iterator[tuple[int, int, Path, tuple[int, int, int]]]:
        current = os.fstat(self.current.opened.fileno())
        for name in filter(None, map(self.names.fullmatch, os.listdir(self.file.parent))):
            file = self.file.with_name(name[0])
            with contextlib.suppress(FileNotFoundError):
                stat = file.stat()
                if stat.st_mtime_ns >= self.since_ns and stat.st_ino != current.st_ino and identity(stat) not in self.read:
                    yield stat.st_mtime_ns, -int(name[1] or 0), file, identity(stat)


class Journal:
    """A list of records that outlasts a crash."""

    def __init__(self, file: Path) -> None:
        self.out = file.open("a+", encoding="utf-8")
        self.written_ns = file.stat().st_mtime_ns
        self.out.seek(0)
        whole, newline, cut_short = self.out.read().rpartition("\n")
        if cut_short:
            self.out.truncate(len(whole + newline))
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
        self.failed = self.failures.keys() - done
        self.last_refs: dict[Result, str] = {}
        for accession, text, critical, *has_outcome in map(json.loads, self.taken.earlier):
            if has_outcome[:1] == [UNCHANGED]:
                self.history[accession].append(Result(accession, text, critical, *has_outcome[1:]))
                continue
            waiting = self.waiting[accession]
            if waiting and self.failures[waiting[-1].ref]:
                waiting.pop()  # A result that failed is tried anew only while it is the latest.
            post = self.take((Doubt if has_outcome[:1] == [DOUBT] else Result)(accession, text, critical, *has_outcome[1:]))
            # Earlier releases wrote a line only once its result had settled.
            if has_outcome and post.ref not in done:
                waiting.append(post)
        for accession in self.waiting:
            self.send_next(accession)

    def take(self, result: Result) -> Post:
        history = self.history[result.accession]
        history.append(result)
        self.last_refs[result] = f"result {result.accession} {len(history) - 1}"
        return Post(self.last_refs[result], result)

    def post_what_is_new(self, results: list[Result]) -> None:
        listed = by_sample(results)
        old = {sample: self.count_told(sample, lines) for sample, lines in listed.items()}
        new = []
        for result in results:
            old[result.accession] -= 1
            if old[result.accession] < 0:
                new.append(result)
        self.post(new, lambda line: self.still_stands(line, listed[line.accession]))
        if changed := [(sample, lines) for sample, lines in listed.items() if lines != self.last_listed.get(sample)]:
            self.listings.add((sample, [[*line] for line in lines]) for sample, lines in changed)
            self.last_listed.update(changed)

    def post_missed(self, results: list[Result]) -> set[str]:
        """Takes only what was never told, so an old file can be read again. Gives the samples that had any."""
        told = Counter(line for sample in by_sample(results) for line in self.known(sample))
        missed = []
        for result in results:
            told[result] -= 1
            if told[result] < 0:
                missed.append(result)
        self.post(missed)
        return {result.accession for result in missed}

    def still_stands(self, line: Result, lines: list[Result]) -> bool:
        """Whether the file had it before, and it is still the ward's last word on what it measures."""
        is_old = lines.count(line) <= self.last_listed.get(line.accession, []).count(line)
        rivals = [result for result in self.history[line.accession] if may_amend(result, line)]
        return is_old and rivals[-1:] == [line] and self.last_refs[line] not in self.failed

    def count_told(self, accession: str, lines: list[Result]) -> int:
        """A line counts as new, with those after it, if it has taken another's place or ends a doubt."""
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
            doubt = Doubt(sample, text, listed.is_urgent() or gone.is_urgent())
            if doubt != self.history[sample][-1]:
                doubts.append(doubt)
        self.post(doubts)

    def post(self, new: list[Result], stands: Callable[[Result], bool] = lambda _: False) -> None:
        records: list[object] = []
        posts = []
        for result in new:
            if stands(result):
                records.append([*result, UNCHANGED, result.flag])
                self.history[result.accession].append(result)
            else:
                records.append([*result, DOUBT if isinstance(result, Doubt) else True, result.flag])
                posts.append(self.take(result))
        if records:
            self.taken.add(records)
        for post in posts:
            accession = post.result.accession
            self.resting.pop(accession, None)
            self.waiting[accession].append(post)
            self.send_next(accession)

    def send_next(self, accession: str) -> None:
        if (waiting := self.waiting[accession]) and waiting[0].ref not in self.unsettled:
            ref, result = self.unsettled[waiting[0].ref] = waiting[0]
            # An id that was refused stays refused.
            cause = json.dumps([ref, *result]) + "+" * (self.failures[ref] - (ref in self.doubted))
            self.pipe.send(cause, ref, result.shown(), urgent=result.is_urgent(), feed=True)

    def on_settled(self, ref: str, event: Event) -> None:
        """One that failed is posted again, at the next start if not sooner, unless it has been amended by then."""
        post, saved = self.unsettled.pop(ref), event.get("outcome") == "saved"
        accession = post.result.accession
        doubted = ref in self.doubted
        self.doubted.discard(ref)
        (self.failed.discard if saved else self.failed.add)(ref)
        if saved or not doubted or len(self.waiting[accession]) > 1:
            self.outcomes.add([[ref, saved]])
            self.waiting[accession].popleft()
            if is_worth_repeating(event) and not self.waiting[accession]:
                self.resting[accession] = post, -math.inf if event.get("reason") == RETAGGED else time.monotonic()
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
        return (history[-1].shown() if history else "") or f"No result yet for {accession}"


class Rewrites:
    """Holds back a sample whose lines stop short of where they ended before.

    A file that is being written anew looks just like one in which an amendment was withdrawn, however
    long it stays so. The earlier result is therefore never posted as if it stood.
    """

    def __init__(self, posts: Posts, files: Rotation) -> None:
        self.files = files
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
        was_stalled, self.stalled = self.stalled, bool(due) and self.files.current.is_being_written()
        if self.stalled and not was_stalled:
            report(f"{', '.join(due)} went back to an earlier result, which waits while the file is open for writing")
        # A writer may have finished since the file was read.
        if self.stalled or self.files.current.has_changed():
            return []
        return [self.held.pop(sample)[0][-1] for sample in due]


def post_results(files: Rotation, posts: Posts, rewrites: Rewrites) -> None:
    if (moved := files.move_on()) and (last := moved.read_to_end(posts.known)) is not None:
        posts.post_what_is_new(rewrites.pass_on(last, moved.still_seconds))
    # Read first and posted last, so that a rotation just now cannot put an amendment before its result.
    listed = files.current.read_if_changed(posts.known)
    missed: set[str] = set()
    last_while_down: dict[str, Result] = {}
    for written_ns, earlier in files.earlier_listings(posts.known):
        missed |= posts.post_missed(earlier)
        if written_ns > posts.taken.written_ns:
            last_while_down.update({line.accession: line for line in earlier})
    # One that was told before, and amended, may have come again.
    gone = last_while_down.keys() - by_sample(listed or []).keys()
    posts.post_doubts([line for it, line in last_while_down.items() if it in gone and line != posts.known(it)[-1]])
    rewrites.whole.update({sample: posts.known(sample) for sample in missed})
    if listed is not None and not (missed and files.current.has_changed()):
        posts.post_what_is_new(rewrites.pass_on(listed, files.current.still_seconds))
    elif listed is not None:
        files.current.version = ()
    posts.post_doubts(rewrites.overdue())


def analyte(result: Result) -> set[str]:
    """The words before the number, as in "potassium 6.4 mmol/L". Empty if there is no number."""
    measured = re.match(r"(.*?)\s[<>=+-]*\d", result.text.partition(": ")[2])
    return set(re.findall(r"\w+", measured[1].lower())) if measured else set()


def may_amend(one: Result, other: Result) -> bool:
    ones, others = analyte(one), analyte(other)
    return isinstance(one, Doubt) or not (ones and others and ones.isdisjoint(others))


def is_worth_repeating(outcome: Event) -> bool:
    return bool(outcome.get("fate_unknown")) or outcome.get("reason") in ("expired", "earlier_send_voided", RETAGGED)


def quoted(result: Result) -> str:
    flag = "[critical] " if result.critical else ""
    return f'"{flag}{result.shown()}"'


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
                # As a feed, it is not given the question's patient. The sample may be another's.
                self.pipe.send(cause, ref, text, conversation=where, reply=index, feed=True)
                return True
        return False

    def on_settled(self, ref: str, event: Event) -> None:
        message, failures = self.asked.pop(ref)
        if is_worth_repeating(event):
            self.give(message, failures + 1)


def main(conversation: str, results_file: str, position_file: str, *command: str, encoding: str = "utf-8") -> None:
    files = Rotation(Path(results_file), encoding, Path(f"{position_file}.started"))
    positions = {conversation: Position(Path(position_file))}
    pipe = Pipe(command[0], list(command[1:]), conversation)
    posts = Posts(pipe, position_file)
    answers = Answers(pipe, posts)
    rewrites = Rewrites(posts, files)
    pipe.ask("follow", "follow", **{"from": positions[conversation].next})

    while True:
        post_results(files, posts, rewrites)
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


def known_encoding(name: str) -> str:
    try:
        return codecs.lookup(name).name
    except LookupError as unknown:
        raise argparse.ArgumentTypeError(unknown) from None


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--encoding", type=known_encoding, default="utf-8")
    parser.add_argument("words", nargs=argparse.REMAINDER)
    given = parser.parse_args()
    if len(given.words) < 4:
        sys.exit(__doc__)
    main(*given.words, encoding=given.encoding)
