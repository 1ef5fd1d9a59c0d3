"""Which entries of a revoked device are disowned, as in docs/roster.md."""

from dataclasses import dataclass
from math import inf

from .entry import Confirmation, Departures, Entry, LostRemoval, Members, Revoke, Vacancy
from .identity import RecordsPolicy


@dataclass(frozen=True)
class Step:
    """An entry that changed the members or recorded a revocation, and whose seats it changed."""

    position: int
    entry: Entry
    action: Members | Revoke
    admitted: list[str]
    promoted: list[str]
    deposed: list[str]

    @property
    def sender(self) -> str:
        return self.entry.sender.subject

    @property
    def warrant(self) -> object:
        return self.action.warrant if isinstance(self.action, Members) else None


class Cutoffs:
    """Each starts at the lowest claim, and rises to what a confirmed member saw in time."""

    def __init__(self, steps: list[Step]) -> None:
        self._last_seqs: dict[bytes, int] = {}
        self._removed_before_restore: dict[str, int] = {}
        self._unconfirmed: dict[str, int] = {}
        self._unconfirmed_admins: set[str] = set()
        self._never_confirmed: list[tuple[str, int, int]] = []
        self._ousted: set[str] = set()
        self._lower_to_claims(steps)
        for step in steps:
            if isinstance(step.warrant, LostRemoval):
                for user in step.warrant.change.removed:
                    self._removed_before_restore.setdefault(user, step.position)
        while self._replay(steps):
            pass

    def disowns(self, entry: Entry, index: int) -> bool:
        sender = entry.sender.subject
        return self._is_late(entry) or (
            index > self._unconfirmed.get(sender, inf)
            or any(user == sender and since < index <= end for user, since, end in self._never_confirmed)
        )

    def _is_late(self, entry: Entry) -> bool:
        return entry.seq > self._last_seqs.get(entry.sender.id, inf)

    def _lower_to_claims(self, steps: list[Step]) -> None:
        admissions: dict[str, Entry] = {}
        once_removed: set[str] = set()
        for step in steps:
            match step.action:
                case Members(removed):
                    once_removed.update(removed)
                    admissions |= {u: step.entry for u in step.admitted if u not in once_removed}
                case Revoke(revocation, (stands, _, _)):
                    device, own = revocation.certificate_id, admissions.get(step.sender)
                    # Nobody can disown the entry that first admitted them.
                    claimed = max(stands, own.seq if own and own.sender.id == device else 0)
                    self._last_seqs[device] = min(claimed, self._last_seqs.get(device, claimed))

    def _replay(self, steps: list[Step]) -> bool:
        """Works out who is confirmed. True if their claims raised a cut-off."""
        self._unconfirmed, self._unconfirmed_admins, self._never_confirmed = {}, set(), []
        self._ousted = set()
        heirs_in_doubt = raised = False
        confirmations: set[bytes] = set()
        for step in steps:
            upheld = self._upholds(step)
            match step.action:
                case Members(warrant=Confirmation(_, admin, word)):
                    if word.certificate_id not in confirmations:
                        self._unconfirmed_admins.discard(admin)
                    confirmations.add(word.certificate_id)
                case Members(warrant=Vacancy()):
                    self._unconfirmed_admins.update(step.promoted if heirs_in_doubt else [])
                case Members() as change:
                    if upheld:
                        heirs_in_doubt &= not _shows_an_admin(step.sender, change)
                        if _shows_an_admin(step.sender, change) and not self._reinstates(step):
                            self._ousted.clear()
                    elif self._unseats(step, change):
                        heirs_in_doubt = True
                        self._ousted |= set(step.deposed) - set(self._unconfirmed) - self._unconfirmed_admins
                    self._apply(step, change, upheld)
                case Revoke(revocation, (_, seen, _)) if upheld:
                    if seen > self._last_seqs[revocation.certificate_id]:
                        self._last_seqs[revocation.certificate_id] = seen
                        raised = True
        return raised

    def _upholds(self, step: Step) -> bool:
        seats_keeper = isinstance(step.warrant, RecordsPolicy)
        return (
            not self._is_late(step.entry)
            and step.sender not in self._unconfirmed
            and step.position > self._removed_before_restore.get(step.sender, -1)
            and (seats_keeper or step.sender not in self._unconfirmed_admins or self._reinstates(step))
        )

    def _reinstates(self, step: Step) -> bool:
        """Whether it only makes admins again of those whom a revoked device ousted."""
        change = step.action
        return (
            isinstance(change, Members)
            and change.warrant is None
            and not change.removed
            and bool(change.added)
            and all(admin and user in self._ousted for user, admin in change.added)
        )

    def _unseats(self, step: Step, change: Members) -> bool:
        return not isinstance(change.warrant, Departures) and (
            any(user not in self._unconfirmed for user in change.removed)
            or any(not admin and user not in step.admitted for user, admin in change.added)
        )

    def _apply(self, step: Step, change: Members, upheld: bool) -> None:
        for user in change.removed:
            self._unconfirmed_admins.discard(user)
            if (since := self._unconfirmed.pop(user, None)) is not None:
                self._never_confirmed.append((user, since, step.position))
        if upheld:
            for user, _ in change.added:
                self._unconfirmed.pop(user, None)
                self._unconfirmed_admins.discard(user)
            if isinstance(change.warrant, RecordsPolicy) and change.warrant.keeper:
                self._unconfirmed.pop(change.warrant.keeper, None)
        else:
            self._unconfirmed_admins.update(step.promoted)
        if not upheld or any(user.startswith("@") for user in self._unconfirmed):
            self._unconfirmed |= dict.fromkeys(step.admitted, step.position)


def _shows_an_admin(sender: str, change: Members) -> bool:
    named = {*change.removed, *(user for user, _ in change.added)}
    return change.warrant is None and sender not in named
