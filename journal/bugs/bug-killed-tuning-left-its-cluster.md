# A killed `tune` left its trial cluster running

**How it showed.** After SIGKILL to the process group of `tune`, or of a `join` that ran it, the trial cluster ran on, on loopback.

**Cause.** Its servers have sessions of their own, and only a trap stopped them.

**Fix.** A job in another process group reads a pipe that `tune` and its steps hold open. When that closes, it stops the cluster and deletes the folder.

**Test.** `LauncherTest.tuningThatIsKilledStopsItsTrialCluster`, seen to fail without the job.
