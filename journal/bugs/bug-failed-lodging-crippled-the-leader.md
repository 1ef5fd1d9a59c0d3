# One failed lodging of a removal crippled the leader

**Found by** an independent check by a model, before release.

**How it showed.** Two of three witnesses paused for 4 s while a removal committed. From then on the leader stopped leading after every commit, so no file was saved.

**Cause.** [Later output waits for earlier changes](bug-unposted-removal-was-undone.md), and the record of those stayed at "failed" after the leader had lodged them again.

**Fix.** It starts afresh each time that the replica begins to lead. That costs nothing.

**Test.** `UnwitnessedLeaderTest.aLeaderThatOnceFailedToLodgeARemovalShowsLaterCommits`.
