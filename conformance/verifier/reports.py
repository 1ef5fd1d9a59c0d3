"""Reads and words the marks on a laboratory's reports, as in docs/messages.md."""

import re
from typing import NamedTuple

from .encoding import Malformed, Reader, parse

_STATUSES = ("PRELIMINARY", "UNSTATED", "FINAL", "CORRECTED", "WITHDRAWN", "CANCELLED")
_TIME = re.compile(r"(\d{4}-\d\d-\d\d)( \d\d:\d\d)?( [+-]\d{4})?", re.ASCII)


class Label(NamedTuple):
    status: str
    time: str

    def is_before(self, other: "Label") -> bool:
        own, others = _TIME.fullmatch(self.time), _TIME.fullmatch(other.time)
        alike = own and others and (bool(own[2]), own[3]) == (bool(others[2]), others[3])
        return bool(alike) and self._surely() < other._surely()

    def _surely(self) -> str:
        """With no offset, times that may come twice when the clocks go back count as one."""
        return re.sub(r" (2[1-3]):\d\d$", r" \1:00", re.sub(r" 0[0-3]:\d\d$", " 00:00", self.time))


class Posted(NamedTuple):
    part: bytes
    number: int
    hash: bytes


class OtherReport(NamedTuple):
    own: Label
    label: Label
    of_another_test: bool
    at: Posted | None
    came_later: bool

    def words(self, part: bytes) -> str:
        test = " of a related test" if self.of_another_test else ""
        deed = {
            "UNSTATED": f"sent another report{test}",
            "WITHDRAWN": f"WITHDREW results{test or ' of this order'}",
            "CANCELLED": f"CANCELLED {'a related test' if test else 'this order'}",
        }.get(self.label.status, f"sent a {self.label.status} report{test}")
        when = " earlier," if not self.came_later and self.label.is_before(self.own) else ""
        when += f" at {self.label.time}" if self.label.time else ""
        if not self.at:
            return f"The laboratory {deed}{when}. It is not in this conversation"
        where = "" if self.at.part == part else " of another part"
        return f"The laboratory {deed}{when}: see #{self.at.number}{where}"


def listed_in(data: bytes) -> list[OtherReport]:
    """Empty if it does not parse."""
    try:
        return parse(data, lambda reader: reader.many(_read))
    except Malformed:
        return []


def merged(listed: list[OtherReport], later: list[OtherReport]) -> list[OtherReport]:
    """One that has come to the conversation since is given only with its place."""
    have_come = {(it.label, it.of_another_test) for it in later if it.at}
    both = dict.fromkeys([*later, *listed])
    return [it for it in both if it.at or (it.label, it.of_another_test) not in have_come]


def _read(reader: Reader) -> OtherReport:
    own, label, of_another_test = _read_label(reader), _read_label(reader), reader.flag()
    at = reader.optional(lambda r: Posted(r.conversation(), r.u64(), r.hash()))
    return OtherReport(own, label, of_another_test, at, reader.flag())


def _read_label(reader: Reader) -> Label:
    code, time = reader.take(1)[0], reader.optional(Reader.name) or ""
    if code >= len(_STATUSES) or (time and not _TIME.fullmatch(time)):
        raise Malformed("a report has an unknown status or time")
    return Label(_STATUSES[code], time)
