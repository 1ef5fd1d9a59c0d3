"""Reads the posts of docs/messages.md."""

import re
from dataclasses import dataclass
from typing import NamedTuple

from .encoding import Malformed, Reader, parse
from .reports import OtherReport, listed_in

_CITING = (
    "replies to",
    "corrects",
    "acknowledges",
    "had tried to cancel",
    "had given up on",
    "calls the backup to",
    "offers to take",
    "gives back",
)
REPLY, CORRECTION, ACKNOWLEDGEMENT, CANCELLED, EXPIRED = range(5)
_MOST_EXTENSIONS = 16


class Citation(NamedTuple):
    kind: int
    position: int
    hash: bytes


class Version(NamedTuple):
    first: bytes | None
    order: int
    file_order: int
    urgency_order: int
    answers: int | None = None


class Extension(NamedTuple):
    name: str
    critical: bool
    lasting: bool
    kept_from: int | None
    data: bytes


WITHDRAWN = Extension("withdrawn", True, False, None, b"")


@dataclass(frozen=True)
class Post:
    """Its text is None if it is of an unknown form."""

    text: str | None
    urgent: bool = False
    cited: Citation | None = None
    file: str = ""
    version: Version | None = None
    extensions: tuple[Extension, ...] = ()
    is_of_later_form: bool = False
    written_at: int = 0

    @property
    def shown(self) -> str | None:
        """As in "[urgent] [corrects #12] 5 mg"."""
        if self.text is None:
            return None
        answers = self.version.answers if self.version else None
        parts = [
            "[urgent]" if self.urgent else "",
            f"[{_CITING[self.cited.kind]} #{self.cited.position}]" if self.cited else "",
            "" if answers is None else f"[replies to #{answers}]",
            "[withdrawn]" if self.withdraws else "",
            *map(_patient, self.extensions),
            self.file,
            self.text,
        ]
        return " ".join(filter(None, parts))

    @property
    def withdraws(self) -> bool:
        return WITHDRAWN in self.extensions

    @property
    def other_reports(self) -> list[OtherReport]:
        return [other for it in self.extensions for other in _reports(it)]

    @property
    def incomplete(self) -> bool:
        unknown = (it for it in self.extensions if not (it == WITHDRAWN or _patient(it) or _reports(it)))
        return self.is_of_later_form or any(it.critical for it in unknown)


def read_post(content_type: str, content: bytes) -> Post:
    if not (named := re.fullmatch(r"post/([1-9][0-9]*)", content_type)):
        return Post(None)
    form = int(named[1])
    try:
        return parse(content, lambda reader: _read_post(reader, form))
    except Malformed:
        return Post(None)


def _read_post(reader: Reader, form: int) -> Post:
    text, urgent = reader.blob().decode(errors="replace"), reader.flag()
    cited = reader.optional(lambda r: Citation(r.number(1, len(_CITING)), r.u64(), r.hash()))
    file = reader.optional(_read_file) or ""
    has_version = reader.flag() if form >= 3 else form == 2
    if has_version and (not cited or cited.kind != CORRECTION):
        raise Malformed("only a correction is a version of another message")
    version = _read_version(reader) if has_version else None
    extensions = _read_extensions(reader) if form == 3 else ()
    if form > 3:
        reader.skip_rest()
    says_more = text or urgent or file or form > 3 or any(it.critical for it in extensions)
    if cited and cited.kind >= ACKNOWLEDGEMENT and says_more:
        raise Malformed("a remark holds nothing but its citation")
    return Post(text, urgent, cited, file, version, extensions, form > 3)


def _read_file(reader: Reader) -> str:
    name, _type, size = reader.name(), reader.name(), reader.u32()
    _key, _chunks = reader.take(32), reader.many(Reader.hash)
    return f"[file {name}, {size} bytes]"


def _read_version(reader: Reader) -> Version:
    first = reader.optional(lambda r: (r.u64(), r.hash()))
    orders = reader.u64(), reader.u64(), reader.u64()
    _known = reader.take(34), reader.u64()
    answers = reader.optional(lambda r: (r.u64(), r.hash()))
    return Version(first[1] if first else None, *orders, answers[0] if answers else None)


def _read_extensions(reader: Reader) -> tuple[Extension, ...]:
    extensions = reader.many(_read_extension)
    names = [it.name for it in extensions]
    if len(names) > _MOST_EXTENSIONS or names != sorted(set(names)):
        raise Malformed("the extensions are too many, or out of order")
    return tuple(extensions)


def _read_extension(reader: Reader) -> Extension:
    name, critical, lasting = reader.name(), reader.flag(), reader.flag()
    kept_from, data = reader.optional(Reader.u64), reader.blob()
    if not re.fullmatch(r"[a-z0-9.-]{1,60}", name):
        raise Malformed(f"{name!r} is not an extension's name")
    if kept_from is not None and not lasting:
        raise Malformed("only a lasting extension is kept from an earlier version")
    return Extension(name, critical, lasting, kept_from, data)


def _reports(extension: Extension) -> list[OtherReport]:
    return listed_in(extension.data) if extension.name == "reports" else []


def _patient(extension: Extension) -> str:
    """Empty unless it names one."""
    if extension.name != "patient":
        return ""
    try:
        fields = parse(extension.data, lambda r: (r.blob(), r.blob()))
    except Malformed:
        return ""
    name, number = (" ".join(it.decode(errors="replace").split()) for it in fields)
    is_valid = re.fullmatch(r"[^\[\]]{1,60}", name) and re.fullmatch(r"[^\[\],]{1,30}", number)
    return f"[Patient: {name}, {number}]" if is_valid else ""
