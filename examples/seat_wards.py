#!/usr/bin/env python3
"""Keeps wards in step with the staff list, as an admin whom their members can see.

    seat_wards.py [--encoding NAME] [--empty-ward above|none] STAFF_FILE STATE_FILE CHAINMAIL [OPTION...]

The staff file is CSV, with columns headed login and ward (or department), and a row for
each seat. "yes" in a column headed admin makes an admin. A ward that is new is founded. The program
removes only people whom the list once had there, so whoever an admin added by hand stays. It
dismisses no admin, and leaves alone a ward that the list no longer names. It may be killed at any
moment and run again, and exits with 1 if anything is left undone.

If the file is not Unicode, name its encoding. A ward of "-" is none. Merged cells are saved as
empty ones, so --empty-ward says whether an empty ward is the one above, or none.

Someone who enrols later gets a ward's key from a member's device. At first only this one may have
it, so leave it online between runs: sleep infinity | chainmail pipe [OPTION...]
"""

import argparse
import codecs
import csv
import io
import json
import os
import queue
import re
import secrets
import subprocess
import sys
import threading
import unicodedata
from collections import defaultdict
from collections.abc import Mapping
from itertools import dropwhile
from pathlib import Path
from typing import NamedTuple, TypedDict

# For each ward its logins, and for each login whether it is to be an admin.
Seats = dict[str, dict[str, bool]]

# A removal is in force at once, but has no outcome while the witness is down.
REMOVAL_SECONDS = 60

BYTE_ORDER_MARKS = {codecs.BOM_UTF8: "utf-8-sig", codecs.BOM_UTF16_LE: "utf-16", codecs.BOM_UTF16_BE: "utf-16"}
TITLE_ROWS = 100
YES, NO = {"yes", "y", "true", "1", "x"}, {"", "no", "n", "false", "0", "-"}
NO_WARD = re.compile(r"[-\u2013\u2014?]+|#?n/a|none|tb[acd]", re.IGNORECASE)
DITTO = re.compile(r"\W+|[-(]?(ditt?o|dto|idem|same|((same )?as |see )?above)[-.)]?|-do-|do\.", re.IGNORECASE)
LOGIN = re.compile(r"[a-z0-9._@'-]{0,64}")
OF_SEATS = re.compile(r"(?<![a-z])(ward|login|admin(istrator)?)s?(?![a-z]| phone)")


class Row(NamedTuple):
    line: str
    title: str
    login: str
    admin: bool


class Ward(TypedDict):
    """What the state file holds of a ward. Anyone can use a title, so only the id counts."""

    founding: str
    conversation: str | None
    listed: list[str]


class Event(TypedDict, total=False):
    """The fields that this program reads, of those that `chainmail pipe` prints."""

    event: str
    ref: str | None
    text: str
    outcome: str
    reason: str
    conversation: str
    unknown: list[str]
    members: list[str]
    admins: list[str]


class Pipe:
    def __init__(self, launcher: str, options: list[str]) -> None:
        self.process = subprocess.Popen(
            [launcher, "pipe", *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
        )
        self.lines: queue.SimpleQueue[str] = queue.SimpleQueue()
        self.rounds = 0
        threading.Thread(target=self.read, daemon=True).start()

    def ask_all(self, requests: Mapping[str, Mapping[str, object]], patience: float | None = None) -> dict[str, Event]:
        """Takes a request for each ward, and gives the answer to each. A long silence leaves the rest pending."""
        self.rounds += 1
        wards = {f"{self.rounds} {ward}": ward for ward in requests}
        lines = "".join(json.dumps({"ref": ref, **requests[ward]}) + "\n" for ref, ward in wards.items())
        writer = threading.Thread(target=self.write, args=[lines], daemon=True)
        writer.start()
        answers: dict[str, Event] = {}
        while len(answers) < len(requests):
            try:
                line = self.lines.get(timeout=patience)
            except queue.Empty:
                writer.join()
                return {ward: answers.get(ward, Event(outcome="pending")) for ward in requests}
            if not line:
                sys.exit(self.process.wait() or 1)
            event: Event = json.loads(line)
            if event["event"] == "notice":
                print(event["text"], file=sys.stderr)
            elif (ref := event["ref"] or sys.exit(event["text"])) in wards:
                answers[wards[ref]] = event
        return answers

    def read(self) -> None:
        for line in self.process.stdout or ():
            self.lines.put(line)
        self.lines.put("")

    def close(self) -> int:
        if self.process.stdin:
            self.process.stdin.close()
        return self.process.wait()

    def write(self, lines: str) -> None:
        print(lines, end="", file=self.process.stdin, flush=True)


class Seating:
    def __init__(self, pipe: Pipe, state_file: Path, wards: dict[str, Ward]) -> None:
        self.pipe = pipe
        self.file = state_file
        self.wards = wards
        self.troubled: set[str] = set()

    def save(self) -> None:
        draft = self.file.with_name(self.file.name + ".new")
        with draft.open("w") as out:
            print(json.dumps(self.wards, indent=1), file=out, flush=True)
            os.fsync(out.fileno())
        draft.replace(self.file)

    def report(self, title: str, problem: str) -> None:
        self.troubled.add(title)
        print(f"{title}: {problem}", file=sys.stderr)

    def record(self, seats: Seats) -> None:
        """Before anything is sent, so that a run which follows a crash repeats the same ids."""
        for title, logins in seats.items():
            new = Ward(founding=secrets.token_hex(16), conversation=None, listed=[])
            ward = self.wards.setdefault(title, new)
            ward["listed"] = sorted({*map(as_login, ward["listed"]), *logins})
        self.save()

    def found(self, seats: Seats) -> None:
        requests = {
            title: {"op": "found", "title": title, "id": self.wards[title]["founding"]}
            for title in seats
            if not self.wards[title]["conversation"]
        }
        for title, answer in self.pipe.ask_all(requests).items():
            if answer.get("outcome") == "saved":
                self.wards[title]["conversation"] = answer["conversation"]
                print(f"{title}: founded as {answer['conversation']}")
            else:
                self.report(title, why(answer))
                if answer.get("outcome") == "refused":
                    del self.wards[title]  # An id that was refused stays refused.
        self.save()

    def request(self, op: str, title: str, **fields: object) -> dict[str, object]:
        return {"op": op, "conversation": self.wards[title]["conversation"], **fields}

    def seat(self, seats: Seats) -> None:
        founded = [title for title in seats if title not in self.troubled]
        statuses = self.pipe.ask_all({title: self.request("status", title) for title in founded})
        removed, added, promoted, awaited = {}, {}, {}, {}
        for title, status in statuses.items():
            if status["event"] != "status":
                self.report(title, why(status))
                continue
            wanted, members = seats[title], set(status["members"])
            admins = {login for login, admin in wanted.items() if admin}
            removed[title] = (members & set(self.wards[title]["listed"])) - wanted.keys()
            # A seat that a restore lost can be given again later, and must not pass for one made by hand.
            restored = status["conversation"] != self.wards[title]["conversation"]
            awaited[title] = set(self.wards[title]["listed"]) - members if restored else set()
            added[title] = wanted.keys() - admins - members
            promoted[title] = admins - set(status["admins"])
        self.change("removed", removed, "remove")
        for title in removed.keys() - self.troubled:
            self.wards[title]["listed"] = sorted({*seats[title], *awaited[title]})
        self.save()
        self.change("added", added, "add")
        self.change("made admin", promoted, "add", admin=True)

    def change(self, deed: str, logins: dict[str, set[str]], field: str, **fields: object) -> None:
        """One login that is not on the staff refuses a whole change, so the rest is asked again."""
        while logins := {title: them for title, them in logins.items() if them}:
            requests = {
                title: self.request("members", title, **{field: sorted(them)}, **fields)
                for title, them in logins.items()
            }
            patience = REMOVAL_SECONDS if field == "remove" else None
            for title, answer in self.pipe.ask_all(requests, patience).items():
                asked = logins.pop(title)
                if answer.get("outcome") == "saved":
                    print(f"{title}: {deed} {', '.join(sorted(asked))}")
                elif unknown := asked.intersection(answer.get("unknown", [])):
                    self.report(title, f"not on the staff: {', '.join(sorted(unknown))}")
                    logins[title] = asked - unknown
                else:
                    self.report(title, why(answer))


def why(answer: Event) -> str:
    return answer.get("reason") or answer.get("text") or answer["outcome"]


def as_login(text: str) -> str:
    """As Chainmail spells it. A spreadsheet curls the apostrophe."""
    return text.strip().replace("\u2019", "'").lower()


def spelling(title: str) -> str:
    """The same for titles that differ only in case, in how an accent is stored, or in invisible marks."""
    return "".join(it for it in unicodedata.normalize("NFD", title.casefold()) if unicodedata.category(it) != "Cf")


def read_text(file: Path, encoding: str) -> str:
    data = file.read_bytes()
    encoding = next((name for mark, name in BYTE_ORDER_MARKS.items() if data.startswith(mark)), encoding)
    try:
        return data.decode(encoding)
    except UnicodeDecodeError as wrong:
        line = wrong.object[: wrong.start].decode(encoding).count("\n") + 1
        raise csv.Error(f"line {line} is not {encoding}. Save it as UTF-8, or name its --encoding") from None


def find_headings(lines: list[str]) -> tuple[int, str, list[str]]:
    """Their line, the separator and the headings. A title may stand above them."""
    for number, line in enumerate(lines[:TITLE_ROWS], 1):
        for separator in ",;\t|":
            headings = [it.strip().lower() for it in next(csv.reader([line], delimiter=separator), [])]
            if "login" in headings and {"ward", "department"} & {*headings}:
                return number, separator, headings
    raise csv.Error("it needs a column headed login, and one headed ward or department")


def check_other_columns(headings: list[str], ward: str) -> None:
    others = [it for place, it in enumerate(headings) if it not in (ward, "login", "admin") or it in headings[:place]]
    for heading in others:
        if OF_SEATS.search(heading) or heading.rstrip(" 0123456789") == ward:
            raise csv.Error(f"its column {heading!r} would be passed over. Remove it, and give each seat a row")
    if named := [repr(it) for it in others if it]:
        print(f"These columns are not heeded: {', '.join(named)}", file=sys.stderr)


def read_rows(text: str) -> tuple[list[Row], bool]:
    """Also says whether the ward comes before the login."""
    lines = io.StringIO(text, newline="").readlines()
    start, separator, headings = find_headings(lines)
    ward = "ward" if "ward" in headings else "department"
    check_other_columns(headings, ward)
    rows = []
    reader = csv.reader(lines[start:], delimiter=separator, strict=True)
    for cells in reader:
        row = dict(zip(headings, cells))
        line = f"line {start + reader.line_num}"
        # Whoever a slip hides would be taken for having left the ward.
        if len(cells) > len(headings):
            raise csv.Error(f"{line} has more cells than there are headings")
        if not any(map(str.strip, cells)) or [it.strip().lower() for it in cells] == headings:
            continue
        if not {ward, "login"} <= row.keys():
            raise csv.Error(f"{line} has too few cells")
        if any(separator in later for cell in cells for later in cell.splitlines()[1:]):
            raise csv.Error(f"{line} ends a cell in quotes that seems to hold other rows")
        title, admin = " ".join(row[ward].split()), row.get("admin", "").strip().lower()
        if DITTO.fullmatch(title) and not NO_WARD.fullmatch(title):
            raise csv.Error(f"{line} has {title!r} for a ward. Write its name out")
        if re.search(r"[\x00-\x1f\x7f-\x9f]", title):
            raise csv.Error(f"{line} has a control character in its ward")
        if not LOGIN.fullmatch(as_login(row["login"])):
            raise csv.Error(f"{line} has {row['login']!a}, which cannot be a login")
        if admin not in YES | NO:
            print(f"{line} makes no admin, since {admin!r} is neither yes nor no", file=sys.stderr)
        rows.append(Row(line, title, as_login(row["login"]), admin in YES))
    return rows, headings.index(ward) < headings.index("login")


def fill_from_above(rows: list[Row]) -> None:
    for place in range(1, len(rows)):
        rows[place] = rows[place]._replace(title=rows[place].title or rows[place - 1].title)


def check_empty_wards(rows: list[Row], is_by_ward: bool) -> None:
    """Cells are merged in a list that is grouped by ward. In any other, each empty one is still named."""
    empty = [row for row in rows if row.login and not row.title]
    under_a_ward = [row for row in dropwhile(lambda it: not it.title, rows) if row.login and not row.title]
    repeats = any(row.title and row.title == below.title for row, below in zip(rows, rows[1:]))
    if under_a_ward and (is_by_ward or (len(under_a_ward) >= max(2, len(rows) / 2) and not repeats)):
        raise csv.Error(
            f"{under_a_ward[0].line} names no ward, as if cells were merged."
            " Say what it means with --empty-ward above or --empty-ward none"
        )
    for row in empty:
        print(f"{row.line} seats {row.login} nowhere. If cells are merged, add --empty-ward above", file=sys.stderr)


def read_seats(text: str, known: Mapping[str, Ward], empty_ward: str) -> Seats:
    rows, is_by_ward = read_rows(text)
    if empty_ward == "above":
        fill_from_above(rows)
    elif empty_ward == "none":
        rows = [row for row in rows if row.title]
    seats: Seats = defaultdict(dict)
    for _, title, login, admin in rows:
        if title and login and not NO_WARD.fullmatch(title):
            seats[title][login] = admin or seats[title].get(login, False)
    spellings: dict[str, str] = {}
    for title in seats:
        if (other := spellings.setdefault(spelling(title), title)) != title:
            raise csv.Error(f"it spells one ward both {other!r} and {title!r}")
    founded = {spelling(title): title for title in known}
    seats = {title if title in known else founded.get(spelling(title), title): them for title, them in seats.items()}
    leaving = [
        (title, login)
        for title in seats.keys() & known.keys()
        for login in {*map(as_login, known[title]["listed"])} - seats[title].keys()
    ]
    for half in (row for row in rows if not (row.title and row.login)):
        for title, login in leaving:
            if (spelling(half.title), half.login) in ((spelling(title), ""), ("", login)):
                raise csv.Error(f"{half.line} is half empty. Delete it if {login} is to leave {title}, or fill it in")
    check_empty_wards(rows, is_by_ward)
    return seats


def main(staff_file: str, state_file: str, *command: str, encoding: str = "utf-8", empty_ward: str = "") -> None:
    state = Path(state_file)
    wards: dict[str, Ward] = json.loads(state.read_bytes()) if state.exists() else {}
    try:
        seats = read_seats(read_text(Path(staff_file), encoding), wards, empty_ward)
    except (OSError, UnicodeError, csv.Error) as problem:
        sys.exit(f"Nothing was changed, because {staff_file} cannot be read: {problem}")
    seating = Seating(Pipe(command[0], list(command[1:])), state, wards)
    seating.record(seats)
    seating.found(seats)
    seating.seat(seats)
    status = seating.pipe.close()
    sys.exit(1 if seating.troubled else status)


def known_encoding(name: str) -> str:
    try:
        return codecs.lookup(name).name
    except LookupError as unknown:
        raise argparse.ArgumentTypeError(unknown) from None


if __name__ == "__main__":
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # A ward's name must not stop a run in an ASCII locale.
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--encoding", type=known_encoding, default="utf-8")
    parser.add_argument("--empty-ward", choices=["above", "none"], default="")
    parser.add_argument("words", nargs=argparse.REMAINDER)
    given = parser.parse_args()
    if len(given.words) < 3:
        sys.exit(__doc__)
    main(*given.words, encoding=given.encoding, empty_ward=given.empty_ward)
