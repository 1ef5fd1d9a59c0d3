# An order to erase was shown to nobody

**Found by** an independent check by a model. No view mentioned it, so the first sign was the loss of the messages, weeks later.

**Cause.** `MembershipChanges` counted it among the entries that concern only devices.

**Fix.** It is an item of the timeline, like a hold, and so appears in `read`, the page, transcripts and audits. The keeper's device also gives a notice (`ErasureNotices`), since nobody reads all that a keeper holds.

**Test.** `IncompleteRecordsTest.membersSeeAnOrderToErase` and `theKeeperIsGivenNoticeOfAnOrderToErase`.

**Cost.** `MembershipChange.Cause` has two more values, and `Notice.Kind` one.
