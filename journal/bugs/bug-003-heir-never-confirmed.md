# An heir could never be confirmed

**Found by** the simulation, and shown on real processes by an independent check by a model. An admin removed the other admin unseen, and then left the hospital. Her removal was disowned, so nobody whom the heir added got a key.

The cause and the fix are in [the entry on disowned messages](bug-002-honest-messages-disowned.md).

After a real thief's removal the heir stays in doubt, since the thief may have chosen her by removing the others. But she may now seat the ousted admins again, which only undoes the theft, and they confirm her (`Cutoffs.reinstates`).
It is not automatic, because a removal that was honest and merely undated must not be undone unasked.

**Test.** `RevocationDatingTest.anHeirCanAddPeopleAfterARemovalThatNobodySaw`, `HeirAfterTheftTest` and `test_cutoffs.py`.

**Cost.** A stored step of the roster names the admins whom it deposed.

**If none of them is still at the hospital,** nobody in the ward is known not to be the thief's choice, so it takes an operator's word. That is a `Confirmation`, a warrant of level 2.
It travels in the revocation list, and any member's device posts it. Each counts once, and confirms nobody whom the heir added before. `ConfirmedHeirTest` crosses it with restores.

Reading it straight from the revocation list would have needed no new entry, but cut-offs must follow from the chain alone, or an export could not be checked.
