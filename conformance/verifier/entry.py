"""Entries and their bodies."""

from dataclasses import dataclass
from enum import IntEnum

from .encoding import ZERO, Head, Malformed, Reader, parse, sha256, tagged_hash, u64
from .identity import Certificate, Listing, RecordsPolicy, RestoreNotice, Revocation, Rota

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
    RENAME = 7
    HOLD = 8


@dataclass(frozen=True)
class Restore:
    predecessor: bytes
    last_agreed: int
    notice: RestoreNotice
    replaces: bool
    by_seniority: bool


@dataclass(frozen=True)
class Found:
    seats: list[Seat]
    commitment: bytes
    revoked: list[Revocation]
    restore: Restore | None
    held: bool
    guest: str | None


@dataclass(frozen=True)
class Departures:
    departures: list[Revocation]


@dataclass(frozen=True)
class Vacancy:
    services: list[Listing]


@dataclass(frozen=True)
class LostRemoval:
    conversation: bytes
    previous: Head
    entry: "Entry"
    change: "Members"


@dataclass(frozen=True)
class Exemption:
    policy: RecordsPolicy


@dataclass(frozen=True)
class Confirmation:
    conversation: bytes
    admin: str
    word: Revocation


@dataclass(frozen=True)
class Split:
    rival: bytes
    index: int
    goes_on: bool
    admins: list[str]


Warrant = Confirmation | Split | Departures | Vacancy | RecordsPolicy | LostRemoval | Rota | Exemption

# The part, and the index there, that an entry catches up with.
Mark = tuple[bytes, int]


@dataclass(frozen=True)
class Members:
    removed: list[str]
    added: list[Seat]
    present: list[str]
    revoked: list[Revocation]
    warrant: Warrant | None = None
    mark: Mark | None = None


@dataclass(frozen=True)
class Rename:
    closings: int
    mark: Mark | None = None


@dataclass(frozen=True)
class Hold:
    held: bool


@dataclass(frozen=True)
class Epoch:
    commitment: bytes
    closings: int


@dataclass(frozen=True)
class Erase:
    before: int
    earlier_part: bytes | None


@dataclass(frozen=True)
class Revoke:
    revocation: Revocation
    cutoff: tuple[int, int, int] | None
    earlier: tuple[bytes, tuple[int, int, int]] | None = None


Action = Found | Members | Epoch | Revoke | Erase | Rename | Hold | None

ROSTER_KINDS = (Kind.MEMBERS, Kind.REVOKE, Kind.RENAME)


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


def _read_revocations(reader: Reader, least: int) -> list[Revocation]:
    revoked = reader.many(Revocation.read)
    if not least <= len(revoked) <= MAX_CARRIED_REVOCATIONS:
        raise Malformed("a list of carried revocations is empty or too long")
    return revoked


def _read_found(reader: Reader) -> Found:
    seats, commitment, _sealed = reader.many(_read_seat), reader.hash(), reader.blob()
    form, restore = reader.number(1, 10), None
    if form:
        predecessor, agreed, _evidence = reader.conversation(), reader.head(), reader.hash()
        if form == 2 or form >= 5:
            notice = RestoreNotice.read(reader)
            restore = Restore(predecessor, agreed.position, notice, form in (6, 9), form >= 7)
    revoked = [] if reader.at_end() else _read_revocations(reader, 1)
    guest = seats[0][0] if form in (5, 8) and seats else None
    return Found(seats, commitment, revoked, restore, form == 4, guest)


def _read_members(reader: Reader, may_have_warrant: bool = True) -> Members:
    removed, added = reader.many(Reader.user), reader.many(_read_seat)
    if reader.at_end():
        return Members(removed, added, [], [])
    present = reader.many(Reader.user)
    revoked = None if reader.at_end() else _read_revocations(reader, 0)
    if not reader.at_end():
        code = reader.number(1, 10)
        if code == 7:
            return Members(removed, added, present, revoked or [], mark=_read_mark(reader))
        if not may_have_warrant:
            raise Malformed("a repeated removal has a warrant")
        return Members(removed, added, present, revoked or [], _read_warrant(code, reader))
    if not (present if revoked is None else revoked):
        raise Malformed("an empty list at the end is left out")
    return Members(removed, added, present, revoked or [])


def _read_cutoff(reader: Reader) -> tuple[int, int, int]:
    return reader.u64(), reader.u64(), reader.u64()


def _read_mark(reader: Reader) -> Mark:
    return reader.conversation(), reader.u64()


def _read_warrant(code: int, reader: Reader) -> Warrant:
    match code:
        case 0:
            return Departures(_read_revocations(reader, 1))
        case 1:
            return Vacancy([])
        case 2:
            return RecordsPolicy.read(reader)
        case 4:
            return Rota.read(reader)
        case 5:
            services = reader.many(Listing.read)
            if not 1 <= len(services) <= MAX_CARRIED_REVOCATIONS:
                raise Malformed("a list of services is empty or too long")
            return Vacancy(services)
        case 6:
            return Exemption(RecordsPolicy.read(reader))
        case 8:
            return Confirmation(reader.conversation(), reader.user(), Revocation.read(reader))
        case 9:
            return Split(reader.conversation(), reader.u64(), reader.flag(), reader.many(Reader.user))
    conversation, previous = reader.conversation(), reader.head()
    entry = parse(reader.blob(), Entry.read)
    if entry.kind == Kind.MEMBERS and entry.body is not None:
        change = parse(entry.body, lambda body: _read_members(body, may_have_warrant=False))
        if change.removed:
            return LostRemoval(conversation, previous, entry, change)
    raise Malformed("what is repeated is no removal")


def _read_action(kind: Kind, reader: Reader) -> Action:
    match kind:
        case Kind.FOUND:
            return _read_found(reader)
        case Kind.MEMBERS:
            return _read_members(reader)
        case Kind.EPOCH:
            commitment, closings, _sealed = reader.hash(), reader.u64(), reader.blob()
            return Epoch(commitment, closings)
        case Kind.REVOKE:
            revocation = Revocation.read(reader)
            cutoff = None if reader.at_end() else _read_cutoff(reader)
            earlier = None if reader.at_end() else (reader.conversation(), _read_cutoff(reader))
            return Revoke(revocation, cutoff, earlier)
        case Kind.RENAME:
            _epoch, closings, _sealed = reader.hash(), reader.u64(), reader.blob()
            return Rename(closings, None if reader.at_end() else _read_mark(reader))
        case Kind.HOLD:
            return Hold(reader.flag())
        case Kind.ERASE:
            return Erase(reader.u64(), None if reader.at_end() else reader.conversation())
    return None
