"""Entries and their bodies."""

from dataclasses import dataclass
from enum import IntEnum

from .encoding import ZERO, Head, Malformed, Reader, parse, sha256, tagged_hash, u64
from .identity import Certificate, Revocation

MAX_BODY_BYTES = 1 << 20
MAX_CARRIED_REVOCATIONS = 4096

Seat = tuple[str, bool]


class Kind(IntEnum):
    FOUND = 0
    MESSAGE = 1
    MEMBERS = 2
    EPOCH = 3
    REVOKE = 4
    VOID = 5
    ERASE = 6


@dataclass(frozen=True)
class Found:
    seats: list[Seat]
    commitment: bytes
    revoked: list[Revocation]


@dataclass(frozen=True)
class Members:
    removed: list[str]
    added: list[Seat]
    present: list[str]
    revoked: list[Revocation]


@dataclass(frozen=True)
class Epoch:
    commitment: bytes
    closings: int


@dataclass(frozen=True)
class Erase:
    before: int


@dataclass(frozen=True)
class Revoke:
    revocation: Revocation
    cutoff: tuple[int, int, int] | None


Action = Found | Members | Epoch | Revoke | Erase | None

ROSTER_KINDS = (Kind.MEMBERS, Kind.REVOKE)


@dataclass(frozen=True)
class Entry:
    seq: int
    kind: Kind
    epoch: bytes
    base: Head
    checkpoint: bytes
    roster: bytes | None
    body: bytes | None
    body_hash: bytes
    sender: Certificate
    signature: bytes

    @staticmethod
    def read(reader: Reader) -> "Entry":
        linked = reader.version() == 2
        seq, kind = reader.u64(), Kind(reader.number(1, len(Kind)))
        epoch, base, checkpoint = reader.hash(), reader.head(), reader.hash()
        roster = reader.hash() if linked else None
        if linked and (kind not in ROSTER_KINDS or roster == ZERO):
            raise Malformed("an entry of version 2 is no link of the roster")
        body = reader.blob() if reader.flag() else None
        if body is not None and len(body) > MAX_BODY_BYTES:
            raise Malformed("a body is over 1 MiB")
        body_hash = reader.hash() if body is None else sha256(body)
        sender, signature = Certificate.read(reader), reader.take(64)
        return Entry(seq, kind, epoch, base, checkpoint, roster, body, body_hash, sender, signature)

    def link(self, conversation: bytes, index: int, previous: bytes) -> bytes:
        version = b"\x01" if self.roster is None else b"\x02"
        identity = version + conversation + self.sender.id + u64(self.seq) + bytes([self.kind])
        context = self.epoch + self.base.encode() + self.checkpoint + (self.roster or b"")
        header = tagged_hash("header", identity, context, self.body_hash)
        return tagged_hash("link", conversation, u64(index), previous, header)

    def action(self) -> Action:
        """What the body asks of the state: None for a message or a void."""
        if self.kind == Kind.MESSAGE or self.body is None:
            return None
        return parse(self.body, lambda reader: _read_action(self.kind, reader))


def _read_seat(reader: Reader) -> Seat:
    return reader.user(), reader.flag()


def _read_carried(reader: Reader) -> list[Revocation]:
    if reader.at_end():
        return []
    revoked = reader.many(Revocation.read)
    if not 0 < len(revoked) <= MAX_CARRIED_REVOCATIONS:
        raise Malformed("a list of carried revocations is empty or too long")
    return revoked


def _read_action(kind: Kind, reader: Reader) -> Action:
    match kind:
        case Kind.FOUND:
            seats, commitment, _sealed = reader.many(_read_seat), reader.hash(), reader.blob()
            if reader.flag():
                _predecessor = reader.conversation(), reader.head(), reader.hash()
            return Found(seats, commitment, _read_carried(reader))
        case Kind.MEMBERS:
            removed, added = reader.many(Reader.user), reader.many(_read_seat)
            if reader.at_end():
                return Members(removed, added, [], [])
            present, revoked = reader.many(Reader.user), _read_carried(reader)
            if not (present or revoked):
                raise Malformed("an empty list at the end is left out")
            return Members(removed, added, present, revoked)
        case Kind.EPOCH:
            commitment, closings, _sealed = reader.hash(), reader.u64(), reader.blob()
            return Epoch(commitment, closings)
        case Kind.REVOKE:
            revocation = Revocation.read(reader)
            cutoff = None if reader.at_end() else (reader.u64(), reader.u64(), reader.u64())
            return Revoke(revocation, cutoff)
        case Kind.ERASE:
            return Erase(reader.u64())
    return None
