# An heir could never be confirmed

**Found by** the simulation, and shown on real processes by an independent check by a model. An admin removed the other admin unseen, and then left the hospital. Her removal was disowned, so nobody whom the heir added got a key.

The cause and the fix are in [the entry on disowned messages](bug-002-honest-messages-disowned.md). After a real thief's removal the limit stands.

**Test.** `RevocationDatingTest.anHeirCanAddPeopleAfterARemovalThatNobodySaw`.
