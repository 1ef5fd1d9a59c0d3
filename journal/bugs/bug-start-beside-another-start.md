# `cluster start` failed when another node started meanwhile

**Found by** `PartialKnowledgeIT`, which starts three stopped nodes at once. On a loaded machine, one command exited with 4.

**Cause.** The command asked twice whether the other nodes ran. Before the wait, a node that was down cut it from a minute to 3 s. After the wait, a node that was down excused not serving.
A node that started between the two left the short wait without its excuse.

**A wrong guess** was an unclean stop, after which two replicas wait for the third. But with the third really down, the command exits with 0.

**Fix.** The excuse is settled before the wait. A failed command in a test now also shows what it printed, since the reason is there.

**Test.** `RepairIT.aStartThatDidNotWaitIsNotFailedByNodesThatStartMeanwhile`, which exited with 4 before.
