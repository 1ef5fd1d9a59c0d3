#!/usr/bin/env python3
"""Keeps wards in step with the staff list, as an admin whom their members can see.

    seat_wards.py STAFF_FILE STATE_FILE CHAINMAIL [OPTION...]

The staff file is CSV in UTF-8, with columns headed login and ward (or department), and a row for
each seat. "yes" in a column headed admin makes an admin. A ward that is new is founded. The program
removes only people whom the list once had there, so whoever an admin added by hand stays. It
dismisses no admin, and leaves alone a ward that the list no longer names. It may be killed at any
moment and run again, and exits with 1 if anything is left undone.

Someone who enrols later gets a ward's key from a member's device. At first only this one may have
it, so leave it online between runs: sleep infinity | chainmail pipe [OPTION...]
"""

import csv
import json
import os
import queue
import secrets
import subprocess
import sys
import threading
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import TypedDict

# For each ward its logins, and for each login whether it is to be an admin.
Seats = dict[str, dict[str, bool]]

# A removal is in force at once, but has no outcome while the witness is down.
REMOVAL_SECONDS = 60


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


def read_seats(file: Path, known: Mapping[str, Ward]) -> Seats:
    seats: Seats = defaultdict(dict)
    half_rows: dict[str, tuple[str, str]] = {}
    named: list[str] = []
    with file.open(encoding="utf-8-sig", newline="") as text:
        first = text.readline()
        separator = max(",;\t", key=first.count)
        headings = [it.strip().lower() for it in next(csv.reader([first], delimiter=separator), [])]
        ward = next((it for it in ("ward", "department") if it in headings), None)
        if ward is None or "login" not in headings:
            sys.exit(f"{file} needs a column headed login, and one headed ward or department")
        rows = csv.reader(text, delimiter=separator, strict=True)
        for cells in rows:
            row = dict(zip(headings, cells))
            line = f"line {rows.line_num + 1}"
            # Whoever a slip hides would be taken for having left the ward.
            if len(cells) > len(headings):
                raise csv.Error(f"{line} has more cells than there are headings")
            if not any(map(str.strip, cells)):
                continue
            if not {ward, "login"} <= row.keys():
                raise csv.Error(f"{line} has too few cells")
            if any(separator in later for cell in cells for later in cell.splitlines()[1:]):
                raise csv.Error(f"{line} ends a cell in quotes that seems to hold other rows")
            title, login = " ".join(row[ward].split()), as_login(row["login"])
            named.append(title)
            if title and login:
                admin = row.get("admin", "").strip().lower() == "yes"
                seats[title][login] = admin or seats[title].get(login, False)
            else:
                half_rows[line] = title, login
    spellings: dict[str, str] = {}
    for title in seats:
        if (other := spellings.setdefault(title.casefold(), title)) != title:
            raise csv.Error(f"it spells one ward both {other!r} and {title!r}")
    founded = {title.casefold(): title for title in known}
    seats = {title if title in known else founded.get(title.casefold(), title): them for title, them in seats.items()}
    may_be_merged = not any(title and title == below for title, below in zip(named, named[1:]))
    leaving = [
        (title, login)
        for title in seats.keys() & known.keys()
        for login in {*map(as_login, known[title]["listed"])} - seats[title].keys()
    ]
    for line, half in half_rows.items():
        for title, login in leaving:
            if (half[0].casefold(), half[1]) in ((title.casefold(), ""), ("", login)):
                raise csv.Error(f"{line} is half empty. Delete it if {login} is to leave {title}, or fill it in")
        if half[1] and may_be_merged:
            raise csv.Error(f"{line} names no ward, as if cells were merged. Name the ward in every row")
    return seats


def main(staff_file: str, state_file: str, *command: str) -> None:
    state = Path(state_file)
    wards: dict[str, Ward] = json.loads(state.read_bytes()) if state.exists() else {}
    try:
        seats = read_seats(Path(staff_file), wards)
    except (OSError, UnicodeError, csv.Error) as problem:
        sys.exit(f"Nothing was changed, because {staff_file} cannot be read: {problem}")
    seating = Seating(Pipe(command[0], list(command[1:])), state, wards)
    seating.record(seats)
    seating.found(seats)
    seating.seat(seats)
    status = seating.pipe.close()
    sys.exit(1 if seating.troubled else status)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
