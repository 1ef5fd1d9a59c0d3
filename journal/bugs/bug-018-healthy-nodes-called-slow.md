# A node that had just started was called slow

**Found by** benchmarks. Its shards were then handed over and its devices sent away. It also failed `RepairIT` on a busy machine.

**Cause.** A node loads its stores and compiles its code as it starts, and answers late meanwhile.

**Fix.** No node is named in its first 20 s, nor beside just one other while a third is down or starting.

**Test.** `SlowNodesTest.aNodeThatHasOnlyJustStartedIsNotJudged` and `twoNodesThatHaveLostTheirThirdAreNotJudgedButManyAre`.

**A bulk load** did the same, by its signature checks. A node is not judged while it takes one, or for 10 s after (`norIsOneThatIsBusyWithABulkLoad`). That was not rerun on a benchmark.

**Cost.** A node that is really slow from its start is named up to 20 s later.
