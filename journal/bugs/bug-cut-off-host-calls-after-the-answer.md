# A cut-off host of the authority called on after the answer

**Found by.** An independent check by a model, on real processes.

**How it showed.** It paged a holder who had answered, and then woke and paged the backup.

**Cause.** A host with no leader ran every open call from its copy of the notes. It could not tell dead colleagues from a cut link.

**Fix.** Each node tells all hosts while a leader is answering it. A host that hears so leaves the open calls alone. It sends a device on to the others, after one push in case they are out of reach.

**Not taken.** Staying quiet until a node says that there is no leader. A needless call is better than a missed one.

**Cost.** Three small requests a second from each node. The last host left starts its repeats up to 15 s later.

**Test.** `FailoverWakingTest.aHostThatIsToldOfALeaderElsewhereWakesOnceAndSendsTheDeviceOn`.
