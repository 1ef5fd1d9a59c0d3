# A ward of 59,400 devices took no messages once a member left

**Found by** an independent check by a model. Every send waited until it expired.

**Cause.** The next epoch asked for all members' devices at once. The answer did not fit in a frame, and the question was repeated for ever. The wraps would not have fitted either.

**Fix.** Every lookup goes in pages, and a page that is refused is halved. A run carries 30,000 wraps at most, and the rest are granted once it has landed.

**Cost.** A round trip for each 1,024 members.

**Test.** `BacklogTest.aWardWhoseDevicesDoNotFitInOneAnswerGoesOnWhenAMemberLeaves`, in `device`.
