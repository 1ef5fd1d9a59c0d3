"""Reads the posts of docs/messages.md."""

import re
from typing import NamedTuple

from .encoding import Malformed, Reader, parse

_CITING = (
    "replies to",
    "corrects",
    "acknowledges",
    "had tried to cancel",
    "had given up on",
    "calls the backup to",
)
_FIRST_REMARK = 2
_MOST_EXTENSIONS = 16


class Post(NamedTuple):
    """Shown as in "[urgent] [corrects #12] 5 mg", or as None if it is of an unknown form."""

    shown: str | None
    incomplete: bool = False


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
    cited = reader.optional(lambda r: (r.number(1, len(_CITING)), r.u64(), r.hash()))
    file = reader.optional(lambda r: (r.name(), r.name(), r.u32(), r.take(32), r.many(Reader.hash)))
    has_version = reader.flag() if form >= 3 else form == 2
    if has_version and (not cited or _CITING[cited[0]] != "corrects"):
        raise Malformed("only a correction is a version of another message")
    answers = _read_version(reader) if has_version else None
    incomplete = form > 3 or (form == 3 and _has_critical_extension(reader))
    if form > 3:
        reader.skip_rest()
    if cited and cited[0] >= _FIRST_REMARK and (text or urgent or file or incomplete):
        raise Malformed("a remark holds nothing but its citation")
    parts = [
        "[urgent]" if urgent else "",
        f"[{_CITING[cited[0]]} #{cited[1]}]" if cited else "",
        f"[replies to #{answers[0]}]" if answers else "",
        f"[file {file[0]}, {file[2]} bytes]" if file else "",
        text,
    ]
    return Post(" ".join(filter(None, parts)), incomplete)


def _read_version(reader: Reader) -> tuple[int, bytes] | None:
    """Gives what the first version replied to."""
    _first = reader.optional(lambda r: (r.u64(), r.hash()))
    _orders = reader.u64(), reader.u64(), reader.u64()
    _known = reader.take(34), reader.u64()
    return reader.optional(lambda r: (r.u64(), r.hash()))


def _has_critical_extension(reader: Reader) -> bool:
    extensions = reader.many(_read_extension)
    names = [name for name, _ in extensions]
    if len(names) > _MOST_EXTENSIONS or names != sorted(set(names)):
        raise Malformed("the extensions are too many, or out of order")
    return any(critical for _, critical in extensions)


def _read_extension(reader: Reader) -> tuple[str, bool]:
    name, critical, lasting = reader.name(), reader.flag(), reader.flag()
    kept_from, _data = reader.optional(Reader.u64), reader.blob()
    if not re.fullmatch(r"[a-z0-9.-]{1,60}", name):
        raise Malformed(f"{name!r} is not an extension's name")
    if kept_from is not None and not lasting:
        raise Malformed("only a lasting extension is kept from an earlier version")
    return name, critical
