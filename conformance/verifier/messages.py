"""Reads the messages of an export that discloses them, as in docs/encryption.md."""

import hmac
from dataclasses import replace

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305

from .encoding import Malformed, Reader, parse, tag, tagged_hash
from .entry import Entry, Kind
from .export import Disclosed, Disclosure, History
from .posts import Post, read_post

_MARKER = b"CMBODY\0\2"
_MOST_SPANS = 16


def text_of(index: int, history: History) -> str | None:
    post = post_of(index, history)
    return post.shown if post else None


def post_of(index: int, history: History) -> Post | None:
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
        if content_type.startswith("post/"):
            return replace(read_post(content_type, content), written_at=Reader(plain[1:]).u64())
        return Post(content.decode(errors="replace")) if content_type == "text" else None
    except (InvalidTag, Malformed, ValueError):
        return None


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
            if reader.take(1)[0] not in (1, 2, 3):
                raise Malformed("the letter's flags are unknown")
        elif not spans:
            raise Malformed("an empty list of skipped spans must be left out")
        if len(spans) > _MOST_SPANS or edges != sorted(set(edges)) or max(edges, default=0) > seen + 1:
            raise Malformed("the skipped spans are out of order or range")
    return content_type, content
