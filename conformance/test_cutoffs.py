"""Checks the rules for revoked devices, on steps that need no signatures."""

import unittest
from types import SimpleNamespace
from typing import cast

from verifier.cutoffs import Cutoffs, Step
from verifier.entry import Confirmation, Entry, Members, Revoke, Vacancy
from verifier.identity import Revocation


def entry(user: str, seq: int) -> Entry:
    sender = SimpleNamespace(subject=user, id=user.encode())
    return cast(Entry, SimpleNamespace(sender=sender, seq=seq))


def adds(position: int, by: Entry, user: str) -> Step:
    return Step(position, by, Members([], [(user, False)], [], []), [user], [], [])


def claims(position: int, user: str, stands: int, seen: int) -> Step:
    revocation = cast(Revocation, SimpleNamespace(certificate_id=b"ada"))
    return Step(position, entry(user, 1), Revoke(revocation, (stands, seen, 0)), [], [], [])


class CutoffsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.steps = [adds(1, entry("ada", 2), "mal"), claims(3, "ben", stands=1, seen=1)]

    def test_whoever_a_revoked_device_admitted_late_is_disowned_too(self) -> None:
        cutoffs = Cutoffs(self.steps)
        self.assertFalse(cutoffs.disowns(entry("ada", 1), 0))
        self.assertTrue(cutoffs.disowns(entry("ada", 2), 1))
        self.assertTrue(cutoffs.disowns(entry("mal", 1), 2))

    def test_a_confirmed_member_can_vouch_and_the_newcomer_cannot(self) -> None:
        for user, disowned in ("cleo", False), ("mal", True):
            cutoffs = Cutoffs([*self.steps, claims(4, user, stands=2, seen=2)])
            self.assertEqual(disowned, cutoffs.disowns(entry("mal", 1), 2))

    def test_a_doubted_heir_can_seat_only_the_admin_who_was_ousted(self) -> None:
        vacancy = Vacancy([])
        steps = [
            Step(1, entry("ada", 2), Members(["ada"], [], [], []), [], [], ["ada"]),
            claims(2, "ben", stands=1, seen=1),
            Step(3, entry("ben", 2), Members([], [("ben", True)], [], [], vacancy), [], ["ben"], []),
        ]
        tablet = cast(Entry, SimpleNamespace(sender=SimpleNamespace(subject="ada", id=b"tablet"), seq=1))
        for user, message, disowned in ("ada", tablet, False), ("mal", entry("mal", 1), True):
            seats = Step(4, entry("ben", 3), Members([], [(user, True)], [], []), [user], [], [])
            self.assertEqual(disowned, Cutoffs([*steps, seats]).disowns(message, 5))

    def test_each_confirmation_of_an_admin_counts_once(self) -> None:
        def confirms(position: int, serial: bytes) -> Step:
            warrant = Confirmation(b"", "ben", cast(Revocation, SimpleNamespace(certificate_id=serial)))
            return Step(position, entry("ben", position), Members([], [("ben", True)], [], [], warrant), [], [], [])

        promotes = Step(2, entry("ada", 2), Members([], [("ben", True)], [], []), [], ["ben"], [])
        for serial, disowned in (b"first", True), (b"second", False):
            steps = [confirms(1, b"first"), promotes, claims(3, "cleo", stands=1, seen=1), confirms(4, serial)]
            cutoffs = Cutoffs([*steps, adds(5, entry("ben", 5), "mal")])
            self.assertEqual(disowned, cutoffs.disowns(entry("mal", 1), 6))
