"""A chain's state, its encoding, and the effect of a valid entry on it."""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

from . import merkle
from .charter import Charter
from .encoding import ZERO, Head, Reader, encode_list, parse, require, tagged_hash, u64
from .entry import (
    Action,
    Departures,
    Entry,
    Epoch,
    Erase,
    Exemption,
    Found,
    Hold,
    Members,
    Revoke,
    Seat,
)
from .identity import RecordsPolicy, Revocation

CHECKPOINT_INTERVAL = 1024
MAX_BASE_LAG = 4096
MAX_OPEN_EPOCHS = 1024


class Member(NamedTuple):
    admin: bool
    admitted_at: int


def checkpoints_through(index: int) -> int:
    return (index + 1) // CHECKPOINT_INTERVAL


@dataclass
class State:
    conversation: bytes
    head: Head = Head(-1, ZERO)
    peaks: list[bytes] = field(default_factory=list)
    members: dict[str, Member] = field(default_factory=dict)
    closings: int = 0
    open_epochs: dict[bytes, int] = field(default_factory=dict)
    revoked: set[bytes] = field(default_factory=set)
    erased_before: int = 0
    roster_hashes: dict[int, bytes] = field(default_factory=dict)
    charter: Charter = field(default_factory=Charter)
    seqs: dict[bytes, int] = field(default_factory=dict)
    checkpoints: list[bytes] = field(default_factory=list)

    @staticmethod
    def from_snapshot(snapshot: bytes) -> "State":
        state = parse(snapshot, State._read)
        require(state.encode() == snapshot, "the snapshot is not canonical")
        state._checkpoint()
        return state

    @staticmethod
    def _read(reader: Reader) -> "State":
        version = reader.version(3)
        conversation, head = reader.conversation(), reader.head()
        return State(
            conversation,
            head,
            peaks=[reader.hash() for _ in range((head.position + 1).bit_count())],
            members=dict(reader.many(lambda r: (r.user(), Member(r.flag(), r.u64())))),
            closings=reader.u64(),
            open_epochs=dict(reader.many(lambda r: (r.hash(), r.u64()))),
            revoked=set(reader.many(Reader.hash)),
            erased_before=reader.u64(),
            roster_hashes=dict(reader.many(lambda r: (r.u64(), r.hash())) if version > 1 else []),
            charter=Charter.read(reader) if version > 2 else Charter(),
            seqs=dict(reader.many(lambda r: (r.hash(), r.u64()))),
            checkpoints=reader.many(Reader.hash),
        )

    def _encode_members(self) -> bytes:
        members = (
            bytes([len(user)]) + user.encode() + bytes([member.admin]) + u64(member.admitted_at)
            for user, member in sorted(self.members.items())
        )
        return encode_list(members) + u64(self.closings)

    def encode(self) -> bytes:
        charter = self.charter.encode()
        version = b"\x03" if charter else b"\x02" if self.roster_hashes else b"\x01"
        hashes = (u64(index) + held for index, held in sorted(self.roster_hashes.items()))
        return (
            (version + self.conversation + self.head.encode() + b"".join(self.peaks))
            + self._encode_members()
            + encode_list(key + u64(index) for key, index in sorted(self.open_epochs.items()))
            + encode_list(sorted(self.revoked))
            + u64(self.erased_before)
            + (encode_list(hashes) if self.roster_hashes or charter else b"")
            + charter
            + encode_list(device + u64(seq) for device, seq in sorted(self.seqs.items()))
            + encode_list(self.checkpoints)
        )

    def checkpoint_at(self, index: int) -> bytes:
        """The newest checkpoint at or before a recent index."""
        count = checkpoints_through(index)
        newer = checkpoints_through(self.head.position) - count
        return self.checkpoints[-1 - newer] if count else ZERO

    def roster_hash_at(self, index: int) -> bytes:
        """The roster's hash at a recent index."""
        if not self.roster_hashes:
            revoked = encode_list(sorted(self.revoked))
            charter = replace(self.charter, held=False).encode()
            return tagged_hash("roster", self._encode_members(), revoked, charter)
        return self.roster_hashes[max(held for held in self.roster_hashes if held <= index)]

    def _link(self, head: Head) -> None:
        previous = self.roster_hash_at(head.position)
        hashes = self.roster_hashes or {0: previous}
        oldest = max((held for held in hashes if held <= head.position - MAX_BASE_LAG), default=0)
        self.roster_hashes = {held: value for held, value in hashes.items() if held >= oldest}
        self.roster_hashes[head.position] = tagged_hash("roster-link", previous, head.hash)

    def apply(self, entry: Entry, action: Action, head: Head) -> None:
        if entry.roster is not None:
            self._link(head)
        self.head = head
        self.seqs[entry.sender.id] = entry.seq
        merkle.append(self.peaks, head.position, head.hash)
        match action:
            case Found(seats, commitment, revoked, restore, held, guest):
                self.charter.held = held
                self.charter.keeper, self.charter.keeper_is_guest = guest, guest is not None
                if restore:
                    self.charter.restored = restore.predecessor, restore.last_agreed
                    if restore.by_seniority:
                        self.charter.seniority = tuple(user for user, _ in seats)
                self._seat(seats, revoked)
                self._open(commitment)
            case Hold(held):
                self.charter.held = held
            case Members(removed, added, _, revoked):
                self._apply_warrant(action)
                for user in removed:
                    self.members.pop(user, None)
                if removed:
                    self._close()
                self._seat(added, revoked)
            case Epoch(commitment):
                self._open(commitment)
            case Revoke(Revocation(device)) if device not in self.revoked:
                self.revoked.add(device)
                self._close()
            case Erase(before, None):
                self.erased_before = max(self.erased_before, before)
        if (head.position + 1) % CHECKPOINT_INTERVAL == 0:
            self._checkpoint()

    def _apply_warrant(self, change: Members) -> None:
        charter = self.charter
        if isinstance(change.warrant, Departures):
            self.revoked.update(each.certificate_id for each in change.warrant.departures)
        if isinstance(change.warrant, RecordsPolicy):
            keeper = change.warrant.keeper
            guest = keeper is not None and (bool(change.added) or keeper == charter.guest)
            charter.policy = change.warrant.serial
            charter.keeper, charter.keeper_is_guest = keeper, guest
        elif isinstance(change.warrant, Exemption):
            charter.policy = change.warrant.policy.serial - 1
            charter.keeper, charter.keeper_is_guest = None, False
        elif charter.keeper in change.removed:
            charter.keeper, charter.keeper_is_guest = None, False

    def _seat(self, seats: list[Seat], revoked: list[Revocation]) -> None:
        self.revoked.update(each.certificate_id for each in revoked)
        for user, admin in seats:
            seated = self.members.get(user)
            self.members[user] = Member(admin, seated.admitted_at if seated else self.head.position)

    def _open(self, commitment: bytes) -> None:
        self.open_epochs[commitment] = self.head.position
        if len(self.open_epochs) > MAX_OPEN_EPOCHS:
            del self.open_epochs[min(self.open_epochs, key=self.open_epochs.__getitem__)]

    def _close(self) -> None:
        self.open_epochs.clear()
        self.closings += 1

    def _checkpoint(self) -> None:
        del self.checkpoints[:-4]
        self.checkpoints.append(tagged_hash("checkpoint", self.encode()))
