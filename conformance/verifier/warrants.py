"""The changes of members that need no admin."""

from .encoding import encode_name, tagged_hash
from .entry import Confirmation, Departures, Exemption, LostRemoval, Members, Seat, Split, Vacancy, Warrant
from .identity import RecordsPolicy, Rota
from .state import State

HEIRS = 3


def allows(warrant: Warrant, change: Members, state: State) -> bool:
    return (change.removed, change.added) in _called_for(warrant, state)


def _service(user: str, state: State) -> tuple[int, int, str]:
    """Sorts the longest-serving first."""
    admitted_at, seniority = state.members[user].admitted_at, state.charter.seniority
    return admitted_at, seniority.index(user) if admitted_at == 0 and user in seniority else -1, user


def _called_for(warrant: Warrant, state: State) -> list[tuple[list[str], list[Seat]]]:
    members, charter = state.members, state.charter
    match warrant:
        case Departures(departures):
            due = all(
                each.is_departure
                and each.subject in members
                and each.certificate_id not in state.revoked
                for each in departures
            )
            return [(list(dict.fromkeys(each.subject for each in departures)), [])] if due else []
        case Vacancy(services):
            if any(member.admin for member in members.values()):
                return []
            if not all(each.is_service for each in services):
                return []
            passed_over = {charter.guest, *(each.user for each in services)}
            people = (user for user in members if user[0] != "@" and user not in passed_over)
            heirs = sorted(people, key=lambda user: _service(user, state))[:HEIRS]
            return [([], [(heir, True)]) for heir in heirs]
        case RecordsPolicy(serial, keeper):
            dismissed = [charter.guest] if charter.guest and charter.guest != keeper else []
            seated = [(keeper, False)] if keeper and keeper not in members else []
            return [(dismissed, seated)] if serial > charter.policy else []
        case Confirmation(conversation, admin, word):
            holds = (
                conversation == state.conversation
                and word.subject == "@.confirmations"
                and word.certificate_id[:24] == tagged_hash("confirmation", conversation + encode_name(admin))[:24]
                and admin in members
                and members[admin].admin
            )
            return [([], [(admin, True)])] if holds else []
        case Split():
            return [([], [])]
        case Exemption(policy):
            dismissed = [charter.guest] if charter.guest else []
            due = (
                policy.serial > charter.policy
                and not policy.covers_chats
                and charter.keeper is not None
                and not charter.held
                and len(members) - len(dismissed) <= 2
            )
            return [(dismissed, [])] if due else []
        case Rota(role, listed):
            roles = sorted(user for user in members if user[0] == "@")
            staying = {*roles, *listed, charter.keeper}
            removed = sorted(u for u in members if u not in staying and not members[u].admin)
            seats = [(user, False) for user in listed if user not in members]
            either: list[tuple[list[str], list[Seat]]] = [(removed, []), ([], seats)]
            return [each for each in either if any(each)] if roles[:1] == [role] else []
        case LostRemoval(conversation, previous, entry, change):
            signer = entry.sender.subject
            founders = {user for user, member in members.items() if member.admitted_at == 0}
            removed = [user for user in dict.fromkeys(change.removed) if user in founders]
            leaves = change.removed == [signer] and not change.added
            due = (
                charter.restored is not None
                and charter.restored[0] == conversation
                and charter.restored[1] <= previous.position
                and entry.sender.id not in state.revoked
                and (leaves or (signer in members and members[signer].admin))
            )
            return [(removed, [])] if due and removed else []
