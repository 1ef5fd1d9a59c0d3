"""Checks an export or evidence. Exits with 0 for a sound export, 5 for a fork, 1 for neither."""

import argparse
import json
import sys
from pathlib import Path

from . import evidence, export, levels, versions
from .anchor import read_anchor
from .encoding import Invalid, parse
from .receipts import Trust


def _report(file: bytes, trust: Trust) -> int:
    try:
        return _check(file, trust)
    except Invalid as problem:
        if not levels.is_too_new(problem, trust.authority):
            raise
        print("not checked: it is of a later feature level, so update this verifier", file=sys.stderr)
        return 1


def _check(file: bytes, trust: Trust) -> int:
    if file.startswith(evidence.MAGIC):
        fork = evidence.verify(file, trust)
        print(f"forked: {fork.conversation.hex()}, at or before index {fork.at_or_before}")
        return 5
    _print(export.verify(file, trust))
    return 0


def _print(history: export.History) -> None:
    for part, readings in versions.read(history):
        last = part.first + len(part.entries) - 1
        conversation = part.statement.conversation.hex()
        print(f"sound: {conversation}, indexes {part.first} to {last}, from {part.author}")
        for each in readings:
            notes = "".join(f" ({note})" for note in each.notes)
            print(each.index, each.sender + notes, json.dumps(each.post.shown))


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m verifier", description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("anchor", type=Path, help="the file 'anchor' from any identity folder")
    parser.add_argument(
        "revoked", type=bytes.fromhex, nargs="*", help="ids of revoked certificates"
    )
    options = parser.parse_args()
    try:
        beside = options.anchor.with_name("succession")
        succession = beside.read_bytes() if beside.exists() else None
        authority = parse(options.anchor.read_bytes(), lambda reader: read_anchor(reader, succession))
        trust = Trust(authority, frozenset(options.revoked))
        return _report(options.file.read_bytes(), trust)
    except (Invalid, OSError) as problem:
        print(f"{options.file} proves nothing: {problem}", file=sys.stderr)
        return 1


sys.exit(main())
