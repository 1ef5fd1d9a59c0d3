# A reset of connections beside a dead witness stopped all chat

**Found by** an independent check by a model, on real processes.

**How it showed.** One witness of three was dead, and the nodes' connections to the other two were reset for 1.5 s. Nothing was saved until the dead one was back.

**Cause.** A node took only [its old socket](bug-silence-made-nodes-wait-for-a-dead-witness.md) as proof that a witness had run on, and a reset ends that.

**Fix.** A witness names each link at random, counts its pings and words in memory, and tells a new link the counts of the last eight. The node believes counts that are between the answers that it got and what it sent.

A name for the process alone would have been weaker than the socket: a witness that is resumed with its memory keeps its name, but not its counts. At first only pings were counted, and a second model saw that snapshots within 0.1 s of each other then match.

**Left.** Snapshots of the nodes and of one witness's memory that are taken while their link is down match too, and look just like the reset. That was so for a silent link, and is now so for a closed one.

Silent links are no longer kept open, and a new key of the authority closes links that it used to mute. A cut of over two minutes is now survived too, though that was not run. Witnesses of 0.6.0 tell no counts, so during the upgrade a node that loses every link waits for all three.

**Tests.** `WitnessedPositionsTest.afterAResetBesideADeadWitness…`, seen to fail first, and `LodgementStoreTest`.

## Two more beside a dead witness

**The status called it up** for two minutes, on the authority's word, and `--settled` passed. Each node now reports the witnesses that do not answer it (`ClusterReportTest`).

**A new shard got no leader** if its first voter had restarted meanwhile. Only that one draws the first term, and it did so after hearing every witness. It now draws at once. The others must still have heard every witness themselves (`RolledBackTest`).
