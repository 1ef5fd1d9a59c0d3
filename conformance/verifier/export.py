"""An exported history, as in docs/tamper-evidence.md."""

from dataclasses import dataclass, field
from enum import IntEnum

from . import merkle
from .chain import Chain, Fault
from .cutoffs import Cutoffs, Step
from .encoding import Head, Invalid, Reader, parse, require, sha256, tagged_hash
from .entry import Entry, Kind, Members, Revoke
from .identity import Role
from .receipts import BatchSignature, Receipt, Statement, Trust
from .signatures import is_signed
from .state import CHECKPOINT_INTERVAL, MAX_BASE_LAG, Member, State

MAGIC = b"CMEX"
WHOLE, CONTINUED = 2, 6


class Disclosed(IntEnum):
    NOTHING = 0
    MESSAGE_KEY = 1
    EPOCH_KEY = 2
    PLAINTEXT = 3


@dataclass(frozen=True)
class Disclosure:
    kind: Disclosed = Disclosed.NOTHING
    data: bytes = b""

    @staticmethod
    def read(reader: Reader) -> "Disclosure":
        code = reader.take(1)[0]
        require(code < len(Disclosed), "a disclosure is of an unknown kind")
        return Disclosure(Disclosed(code), reader.blob())


@dataclass(frozen=True)
class Beyond:
    """What an extract's exporter says that entries outside it do to its messages, by index."""

    corrected: dict[int, tuple[int, bytes | None]] = field(default_factory=dict)
    marks: frozenset[tuple[int, int]] = frozenset()
    lacks_entries: bool = False
    withdrawn: frozenset[int] = frozenset()
    completed: dict[int, tuple[str, bytes]] = field(default_factory=dict)

    @staticmethod
    def read(reader: Reader, version: int) -> "Beyond":
        if version == 3:
            return Beyond()
        corrected = dict(reader.many(lambda r: _read_correction(r, has_part=version > 4)))
        marks = frozenset(reader.many(lambda r: (r.u64(), r.number(1, 3))) if version > 4 else [])
        if version < 7:
            return Beyond(corrected, marks)
        lacks_entries = reader.flag()
        withdrawals = reader.many(lambda r: (r.u64(), r.u64(), r.u64()))
        completed = dict(reader.many(lambda r: (r.u64(), (r.name(), r.blob()))))
        withdrawn = frozenset(index for index, _by, _at in withdrawals)
        return Beyond(corrected, marks, lacks_entries, withdrawn, completed)


@dataclass(frozen=True)
class History:
    statement: Statement
    author: str
    entries: list[Entry]
    hashes: list[bytes]
    disclosures: list[Disclosure]
    disowned: frozenset[int]
    first: int = 0
    successor: "History | None" = None
    beyond: Beyond | None = None


def _read_correction(reader: Reader, has_part: bool) -> tuple[int, tuple[int, bytes | None]]:
    index, by = reader.u64(), reader.u64()
    return index, (by, reader.optional(lambda part: part.take(34)) if has_part else None)


@dataclass(frozen=True)
class Extent:
    snapshot: bytes
    first: int
    last: Head
    path: list[bytes]
    disowned: list[int]
    beyond: Beyond

    @staticmethod
    def read(reader: Reader, version: int) -> "Extent":
        snapshot, first, last = reader.blob(), reader.u64(), reader.head()
        path = reader.many(Reader.hash)
        _title_and_dates = reader.blob(), reader.u64(), reader.u64()
        disowned = reader.many(Reader.u64)
        return Extent(snapshot, first, last, path, disowned, Beyond.read(reader, version))

    def start(self, conversation: bytes) -> State:
        state = State.from_snapshot(self.snapshot) if self.snapshot else State(conversation)
        intervals = max(0, self.first - MAX_BASE_LAG + 1) // CHECKPOINT_INTERVAL
        fits = state.head.position == intervals * CHECKPOINT_INTERVAL - 1
        require(fits and state.conversation == conversation, "the checkpoint is not the range's")
        require(self.first <= self.last.position, "the range is empty")
        return state


def verify(file: bytes, trust: Trust) -> History:
    reader = Reader(file)
    reader.expect(MAGIC)
    return _verify_part(reader, trust, None)


def _verify_part(reader: Reader, trust: Trust, before: tuple[bytes, bytes] | None) -> History:
    """A later part is given the conversation and the exporter's key of the one before it."""
    preamble = reader.blob()
    receipt, endorsement, listed, extent = parse(preamble, _read_preamble)
    statement = receipt.verify(trust)
    endorsement.verify(statement, "head", trust.authority, Role.DEVICE)
    entries, disclosures = [], []
    state = extent.start(statement.conversation) if extent else State(statement.conversation)
    start = state.head.position + 1
    for _ in range(start, (extent.last if extent else statement.head).position + 1):
        entries.append(parse(reader.blob(), Entry.read))
        if listed is None:
            disclosures.append(parse(reader.blob(), Disclosure.read))
        else:
            disclosures.append(listed.get(entries[-1].epoch, Disclosure()))
        if extent:
            _chunks = reader.many(Reader.blob)
    successor = None
    if preamble[0] == CONTINUED:
        own = statement.conversation, endorsement.signer.signing_key
        successor = _verify_part(reader, trust, own)
    elif listed is None:
        digest = sha256(reader.since(0))
        signed = is_signed(endorsement.signer.signing_key, "export", digest, reader.blob())
        require(signed, "it was changed after its exporter signed it")
    require(reader.at_end(), "something follows the last entry")

    steps, hashes = _replay(state, entries, trust)
    author = endorsement.signer.subject
    if before:
        restored = state.charter.restored
        cited = restored[0] if restored else None
        follows = (cited, endorsement.signer.signing_key) == before
        require(follows and preamble[0] in (WHOLE, CONTINUED), "a later part is of another history")
    if extent:
        last, size = extent.last, statement.head.position + 1
        roots = merkle.proved_roots(last.hash, last.position, size, extent.path)
        covered = roots == (statement.root, merkle.root_of(state.peaks))
        require(covered, "the receipt is for another history")
        lead_in = extent.first - start
        # A later claim may raise a cut-off, so an extract's own entries cannot settle it.
        listed_disowned = frozenset(extent.disowned)
        held = entries[lead_in:], hashes[lead_in:], disclosures[lead_in:]
        return History(statement, author, *held, listed_disowned, extent.first, beyond=extent.beyond)
    for index in range(state.erased_before, len(entries)):
        require(entries[index].body is not None, f"entry {index}: MISSING_BODY")
    root, checkpoint = merkle.root_of(state.peaks), state.checkpoint_at(state.head.position)
    replayed = Statement(state.conversation, state.head, root, checkpoint)
    require(replayed == statement, "the receipt is for another history")
    cutoffs = Cutoffs(steps)
    disowned = frozenset(at for at, entry in enumerate(entries) if cutoffs.disowns(entry, at))
    return History(statement, author, entries, hashes, disclosures, disowned, successor=successor)


def _read_preamble(
    reader: Reader,
) -> tuple[Receipt, BatchSignature, dict[bytes, Disclosure] | None, Extent | None]:
    """Only version 1 lists epoch keys, which are given here by their commitments."""
    version = reader.take(1)[0]
    require(1 <= version <= 7, "the export is of an unknown version")
    receipt, endorsement = Receipt.read(reader), BatchSignature.read_endorsement(reader)
    if version > 1:
        extent = None if version in (WHOLE, CONTINUED) else Extent.read(reader, version)
        return receipt, endorsement, None, extent
    keys = reader.many(Reader.blob)
    listed = {tagged_hash("epoch-key", key): Disclosure(Disclosed.EPOCH_KEY, key) for key in keys}
    return receipt, endorsement, listed, None


def _replay(state: State, entries: list[Entry], trust: Trust) -> tuple[list[Step], list[bytes]]:
    chain, start = Chain(trust.authority, state), state.head.position
    steps, hashes = [], []
    for index, entry in enumerate(entries, start + 1):
        before = dict(state.members) if entry.kind == Kind.MEMBERS else {}
        try:
            if entry.base.position < start:
                chain.assume(entry.base)
            # The order to erase a body comes after it, so that is checked at the end.
            chain.extend(entry, erased_before=index + 1)
        except Fault as fault:
            raise Invalid(f"entry {index}: {fault}") from None
        hashes.append(state.head.hash)
        if isinstance(action := entry.action(), Members | Revoke):
            steps.append(_step(index, entry, action, before, state))
    return steps, hashes


def _step(
    index: int, entry: Entry, action: Members | Revoke, before: dict[str, Member], after: State
) -> Step:
    seats = action.added if isinstance(action, Members) else []
    seated = {user: after.members[user] for user, _ in seats}
    admitted = [user for user, seat in seated.items() if seat.admitted_at == index]
    promoted = [u for u in seated if u not in admitted and seated[u].admin and not before[u].admin]
    admins = {user for user, seat in after.members.items() if seat.admin}
    deposed = [user for user, seat in before.items() if seat.admin and user not in admins]
    return Step(index, entry, action, admitted, promoted, deposed)
