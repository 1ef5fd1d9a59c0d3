# Tests that depended on time

**Found by** a model that read the journal, and by running the whole suite on a machine with a load of 60 to 130.

| Test | Cause | Fix |
|---|---|---|
| `OverloadTest` | By reading: a replica that does not lead yet reports its disk each second, and the test's link took that for the gateway's next message | The link keeps only what goes to the gateway |
| `ForgetfulReplicaTest`, with the rule switched off | The doomed leader sometimes lodged its position first, and the witness's record then saved the shard | The sabotage switches that check off too |
| `ContinuedByHandTest`, `AcrossRestoreTest` | They waited 60 s for a keeper's seat, which a device gives after a random pause of up to 60 s | They wait for the pause as well |
| `RepairIT` | A node that had just started was called slow | [A bug of the product](bug-018-healthy-nodes-called-slow.md) |

**Not done.** `LeaderLossTest`, the tests of `consensus` and `KeysTest` passed under that load, and were not looked into.
