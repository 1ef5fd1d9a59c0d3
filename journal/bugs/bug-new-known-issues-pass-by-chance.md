# Tests of known issues could pass by chance

**Found by.** An audit by a model, after [a test that is expected to fail had passed](bug-known-issue-passed-by-chance.md) and so broken the build.

**How it showed.** It did not, in repeated runs on a busy machine. The races were found by reading, and three were then forced. The product is not at fault.

| Test | Race in its set-up | Forced | Fix |
|---|---|---|---|
| `DoubtfulTailTest.whatABackupByTheLastReleaseHoldsUncommittedIsNot` | It chose the node to back up before a pause that can move the lead. That node may lack the order | With that node left paused, it passed in 2 runs of 2 | It chooses the leader once the order is saved |
| `NoWitnessTest.aShardThatIsAddedBesideADeadWitnessGetsALeaderAfterAStall` | A witness must see 2 s of silence, and the stall took 3 s. One that read the last ping a second late saw none | With the witnesses 1.5 s late, it passed in 2 runs of 2 | The stall takes 7 s |
| `NoWitnessTest.andAfterTheNodesStallWhileASecondRestarts` | The same stall. It also waited for the shard to lose its leader before it sent, though a leader that outlasts the stall steps back only at a commit | Late witnesses did not upset it | The stall takes 7 s, and it sends first |
| `pipe-is-refused-after-a-restore.py` | The bot's device must have the successor before the order. It was given 15 s for that, and the result was ignored | With that step left out, it passed in 1 run of 1 | It waits until the device lists the successor |
| `two-replicas-wait-for-a-dead-third.py` | A third node that was slow to start may still be shunned, and is then not awaited | Not tried | It waits until the cluster is settled |

The scripts' `tag`, `status` and `records`, and one `read`, had to succeed within 15 s. They now get 90 s, like their other commands.

**Test.** Under the same forcing, the three Java tests now show their bugs in 2 runs of 2. No assertion has changed.

**Wrong guesses.**

- That the simulated stories vary, since keys are wrapped with real randomness. Each gave the same events, steps and transfers in four JVMs.
- That the returner's rota in `RestoredAuthorityTest` is only read too early. It is still lost 3 s later.
- That a device writes while the tests in `liar` forge a branch. Random delays in the relay and in the test changed no outcome.

**Cost.** Two tests take 4 s longer.
