# A former member's device showed a disowned message as good

**Found by** an independent check by a model. The device first opened a long ward after its user had been removed.

**Cause.** It joined at a checkpoint, and only members verified the roster, since only they send and grant. But the roster also holds the cut-offs and the titles.

**Fix.** Every device that joins at a checkpoint verifies the roster.

**Test.** `IncompleteRecordsTest.aFormerMemberWhoJoinsAtACheckpointSeesWhatIsDisowned`.

**Cost.** A former member's new device fetches a long ward's changes of members.

**The rest**, found by reading: any joiner showed messages before it had verified its roster, for as long as the relay held that back. Where a device has been revoked it now shows nothing until then
(`IncompleteRecordsTest.aDeviceThatJoinsAtACheckpointShowsNothingBeforeItKnowsWhatIsDisowned`). Its first screen there waits for the roster's entries.
