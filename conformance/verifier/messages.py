"""Reads the messages of an export that discloses them, as in docs/encryption.md."""

import hmac

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305

from .encoding import Malformed, Reader, parse, tag, tagged_hash
from .entry import Entry, Kind
from .export import Disclosed, Disclosure, History

_MARKER = b"CMBODY\0\2"
_CITING = (
    "replies to",
    "corrects",
    "acknowledges",
    "had tried to cancel",
    "had given up on",
    "calls the backup to",
)
_FIRST_REMARK = 2
_MOST_SPANS = 16


def text_of(index: int, history: History) -> str | None:
    """None for what is no text or post, was erased, or does not decrypt."""
    entry = history.entries[index]
    if entry.kind != Kind.MESSAGE or entry.body is None:
        return None
    context = tag("sealed-message") + history.statement.conversation + entry.sender.id
    try:
        plain = _plaintext(entry, entry.body, context + entry.body[:16], history.disclosures[index])
        if plain is None:
            return None
        content_type, content = parse(plain, read_letter)
        if content_type in ("post/1", "post/2"):
            return parse(content, lambda post: describe_post(post, content_type == "post/2"))
        return content.decode() if content_type == "text" else None
    except (InvalidTag, Malformed, ValueError):
        return None


def describe_post(reader: Reader, has_version: bool = False) -> str:
    """A post of docs/messages.md, such as "[urgent] [corrects #12] 5 mg"."""
    text, urgent = reader.blob().decode(errors="replace"), reader.flag()
    cited = reader.optional(lambda r: (r.number(1, len(_CITING)), r.u64(), r.hash()))
    file = reader.optional(lambda r: (r.name(), r.name(), r.u32(), r.take(32), r.many(Reader.hash)))
    if cited and cited[0] >= _FIRST_REMARK and (text or urgent or file):
        raise Malformed("a remark holds nothing but its citation")
    if has_version and (not cited or _CITING[cited[0]] != "corrects"):
        raise Malformed("only a correction is a version of another message")
    answers = _read_version(reader) if has_version else None
    parts = [
        "[urgent]" if urgent else "",
        f"[{_CITING[cited[0]]} #{cited[1]}]" if cited else "",
        f"[replies to #{answers[0]}]" if answers else "",
        f"[file {file[0]}, {file[2]} bytes]" if file else "",
        text,
    ]
    return " ".join(filter(None, parts))


def _read_version(reader: Reader) -> tuple[int, bytes] | None:
    """Gives what the first version replied to."""
    _first = reader.optional(lambda r: (r.u64(), r.hash()))
    _orders = reader.u64(), reader.u64(), reader.u64()
    _known = reader.take(34), reader.u64()
    return reader.optional(lambda r: (r.u64(), r.hash()))


def _plaintext(entry: Entry, body: bytes, context: bytes, disclosure: Disclosure) -> bytes | None:
    kind, given = disclosure.kind, disclosure.data
    is_epoch_key = kind == Disclosed.EPOCH_KEY and tagged_hash("epoch-key", given) == entry.epoch
    if body[16:24] != _MARKER or len(body) < 68:
        if kind == Disclosed.PLAINTEXT:
            return given
        return AESGCM(given).decrypt(body[16:28], body[28:], context) if is_epoch_key else None
    nonce, commitment, ciphertext = body[24:36], body[36:68], body[68:]
    if is_epoch_key:
        given = hmac.digest(given, _MARKER + entry.sender.id + nonce, "sha256")
    elif kind != Disclosed.MESSAGE_KEY:
        return None
    if len(given) != 32 or tagged_hash("message-key", given) != commitment:
        return None
    return ChaCha20Poly1305(given).decrypt(nonce, ciphertext, context)


def read_letter(reader: Reader) -> tuple[str, bytes]:
    reader.expect(b"\x01")
    _written_at, seen = reader.u64(), reader.u64()
    content_type, content = reader.name(), reader.blob()
    if not reader.at_end():
        spans = reader.many(lambda span: (span.u64(), span.u64()))
        edges = [edge for first, last in spans for edge in (first, last + 1)]
        if not reader.at_end():
            reader.expect(b"\x01")
        elif not spans:
            raise Malformed("an empty list of skipped spans must be left out")
        if len(spans) > _MOST_SPANS or edges != sorted(set(edges)) or max(edges, default=0) > seen + 1:
            raise Malformed("the skipped spans are out of order or range")
    return content_type, content
