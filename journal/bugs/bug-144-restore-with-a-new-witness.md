# A second restore reopened the successors' shard empty

**Found by** an independent check by a model. The same backups were restored twice, and the witness had lost its disk too. `resume` made the successors' shard anew, open and empty, under "Healthy".

**Cause.** Only the witness's record closed a shard that is made again.

**Fix.** A restore notice proves that its successor shard, and all before it, once existed. `resume` says so from the authority's notices, and a node that is asked to `grow` from its own copy.
Such a shard starts as one that has lost its disks, closes, and gets a notice of its own, so devices hand its entries back.

A shard that plain `grow` added after the backup is still known only to the witness and the devices. If both the nodes and the witness are lost, the first receipt that a device shows freezes its conversation.

**Tests.** `RestoredMapTest.aShardThatTheOperatorKnowsOfIsClosedWhenItIsMadeAgain` and `soIsOneThatANoticeNames`.

**Cost.** One field in the operator's command.
