# A former member's device showed a disowned message as good

**Found by** an independent check by a model. The device first opened a long ward after its user had been removed.

**Cause.** It joined at a checkpoint, and only members verified the roster, since only they send and grant. But the roster also holds the cut-offs and the titles.

**Fix.** Every device that joins at a checkpoint verifies the roster, and is not caught up while that is under way.

**Test.** `IncompleteRecordsTest.aFormerMemberWhoJoinsAtACheckpointSeesWhatIsDisowned`.

**Cost.** Catching up with a long ward on a new device includes fetching its changes of members.
