# Tests of known issues could pass by chance

**Found by.** An audit by a model, after a test that is expected to fail had passed once and so broken the build.

**How it showed.** It did not, in repeated runs on a busy machine. The races were found by reading, and two were then forced. The product is not at fault.

| Test | Race in its set-up | Forced | Fix |
|---|---|---|---|
| `DoubtfulTailTest.whatABackupByTheLastReleaseHoldsUncommittedIsNot` | It chose the node to back up before a pause that can move the lead. That node may lack the order | With that node left paused, it passed in 2 runs of 2 | It chooses the leader once the order is saved |
| `NoWitnessTest.aShardThatIsAddedBesideADeadWitnessGetsALeaderAfterAStall` | A witness must see 2 s of silence, and the stall took 3 s. One that read the last ping a second late saw none | With the witnesses 1.5 s late, it passed in 2 runs of 2 | The stall takes 7 s |
| `NoWitnessTest.andAfterTheNodesStallWhileASecondRestarts` | The same stall. It also waited for the shard to lose its leader before it sent, though a leader that outlasts the stall steps back only at a commit | Late witnesses did not upset it | The stall takes 7 s, and it sends first |
| `two-replicas-wait-for-a-dead-third.py` | A third node that was slow to start may still be shunned, and is then not awaited | Not tried | It waits until the cluster is settled |

**Test.** Under the same forcing, the three Java tests now show their bugs in 2 runs of 2. No assertion has changed.

**Wrong guesses.**

- That the simulated stories vary, since keys are wrapped with real randomness. Each gave the same events, steps and transfers in four JVMs.
- That the returner's rota in `RestoredAuthorityTest` is only read too early. It is still lost 3 s later.
- That a device writes while the tests in `liar` forge a branch. Random delays in the relay and in the test changed no outcome.

**Cost.** Two tests take 4 s longer.
