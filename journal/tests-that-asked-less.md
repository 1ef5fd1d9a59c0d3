# Tests that had been made to ask less

**Checked by** a model that had written none of them.

## Made stricter

| Test | What had changed | Now |
|---|---|---|
| `TurnstileTest`, at a takeover | A case that allowed 80 ms of sends to be outstanding was removed, and its successors allowed 500 | Those allow 230 and 310, where the model gives 222 and 301, and the shard must never idle. The old case is back, and no send may wait at a gateway in it. It allows 110, [not 80](#where-the-old-test-was-wrong) |
| `KeysUnderChurnTest`, mending a chain | The bound on lookups rose from 6 to 12, and several roots passed | Over eight seeds the mean must be under 6, and the next epoch must leave one root |
| `PassingTimeTest` | Nothing forced the order in which it failed | `OldListTest` forces a connection that brings no news, on simulated time. It fails without the fix |
| `RepeatedRequestsTest.aCopyDoesNotRepeatAFounding` | It lost the order in which the copy catches up first | Both orders run, and pass |
| `HiddenHandoverTest` | With no witness it allowed two minutes, where it had allowed ten seconds | The case of ten seconds is back. It fails, and is a known issue. To pass it, every device that knows a role would have to ask the authority every few seconds while the witnesses are down. That was not tried |
| `WhoIsCalledTest`, a call that goes by its send | It allowed a second name for the call | A reader now states the call by its hash too, so two names are right. The test waits for both, and the nurse must be paged once |
| `WhatAReportReplacesTest` | "Pending" was given a status | The case without one is back, and expects both words to stand, in doubt |

## Where the old test was wrong

- **80 ms of sends.** Only a window that holds syncs to a queue of 20 ms meets that, and it [starved them](sends-behind-a-takeover.md). Windows aim at a queue of 80 ms beyond the path, so the test asked for less than the design's own queue. It leaves 104.
- **One root after mending.** Members mend in turns that they draw by lot, and two may draw the same. Six of twelve seeds left more than one root, and one made 7 lookups. The mean was 3.25. The old test had held by its seed.
- **"Pending" is struck out.** In a partial report, a word with no status of its own may be a final one, such as "DETECTED". Both then stay and say so, as the guarantee has it.

## Left as they are

- `RaisingTheLevelIT` has sent once again since `854ab5de`, and must be told to update that first time.
- `PushSenderTest` asks what it asked. Its stand-in service now goes deaf before the next push is sent.
- `FirefoxTest` waits for an urgent banner before it clicks, and asserts what it did. That the banner moves the list under a user's finger is a matter for the page.
- `RestoredAuthorityTest` has its device reconnect before the restore. That hides a real limit: a device that stays connected does not learn of a new binding, and so cannot hand it back. The README now says so. The test that is expected to fail keeps its device offline, since a connected one may dial a spare node and fetch the binding by luck. It also looks before a device could have handed anything back, so it would not notice a fix.
- `Simulation.letExchangesEnd` adds at most 4 s, and only while devices still ask. Waits are judged by their own times, and entries that land meanwhile start another round. No promise gives a listener a deadline.

## Seen to fail at last

Each fix was taken out by hand, once.

| Taken out | Failed |
|---|---|
| Holding back the warning of a missing key | Both cases of `FollowersWarningsTest`. The race on real processes still has no test |
| Reading an earlier cluster's positions (`Words`) | `disksThatGoBackToAnEarlierClusterLearnHowFarItHadCome` |
| Telling two creations apart (`Lineage.differs`) | `ofTwoBackupsOfTheOldAndTheNewShardOneIsServedAndOneSetAside`, and both cases of `aDiskOfTheOldShardGivesWayAndIsKept` |

## Known issues with no test

Slow leaders, pauses in fault runs, a slow change after a site's loss, and photos beside text all ended, and break no promise. Their figures went to the manual, as `docs/performance.md` at `1bbeab34` shows.

We tried to show a change of members that waits for a lost site. In `WitnessesOfALostSiteTest` a third of the witnesses and a node fall silent for good, and no removal waits for them. With 18 witnesses the slowest took 3.75 simulated seconds.
So that issue, the browsers, the roll from 0.4.0 and the starved witness stay listed, each with its command. They need real handshakes or many machines, and none was run again. The starved witness's own command was not recorded, so the listed one is worked out from its size.

The silent bot of 0.4.0 breaks a promise, and a script could show it on the real release. None was written, for lack of time.

## A second review

**Checked by** another model, which had written none of these either.

| Test | Verdict |
|---|---|
| `PlannerTest`, adding shards | The old refusal with two nodes of three was the [bug](bugs/bug-resume-needed-every-node.md). A new case pins what replaced it: no voter that is down, and at most one replica short, of five too |
| `GoneAuthorTest`, a dismissal | As strict. It passes only with aged witnesses, and its old steps stay, word for word, as a known issue |
| `WitnessedChangesTest`, an erasure | As strict. The old head of 1 described an order that was never handed back. Both heads are now exact |
| `TurnstileTest`, 110 ms | The old bound was wrong: `Window` itself aims at a queue of 80 ms. The test also asks more now, that nothing waits at a gateway |
| `KeysUnderChurnTest` | The old test held by its seed. One run may now make 12 lookups, but the mean of eight has the old bound, and one root is still asked for, an epoch later |
| `DoubtfulTailTest`, `ResumedMemoryTest` | Wrong before: they asked for a saved order to be lost. Each now also asks that the order before is served |
| `RestoreIT` | It only gained a case |
| `UnwitnessedLeaderTest.theyCloseThoughOneHasRestarted…` | It had lost the case in which all three restart, with no reason given. That is back, as a test of its own |
| The replacements of `hl7-forgets-what-it-posted` | They ask less, for doubt and not a strike-out. That is the rule for what a report does not certainly name. But they had stopped asking that the right value stands at all, and ask that again |
| `ContinuousBackupTest`, the seeded test | Weaker: it took `branched` at any step, so a false one passed. It now takes that only after the rehearsal |
| The checker's rule for `CORRECTED_SINCE` | No excuse. It works out from the record whether the refusal was due, and `PromiseTest` has refusals that it rejects. No rule says that one must be refused: `AsWrittenTest` does |
| `BrowserDeviceTest`, a suspended tab | The 20 s only ended an expected failure, and as a bound would assert a speed. The takeover must come within the usual 60 s, so no test holds the manual's "about 15 s" |

## A third review

**Checked by** a third model, which had written none of these.

| Test | Verdict |
|---|---|
| `ListSlipsTest`, a login alone | It asks less: two refusals became an invitation that says whose it is. The old cases were wrong, since they refused `invite alice --qr` of 0.5.0's manual. Each doubtful case with a name, a number or `--service` stays. The newcomer who is invited with no name is a known issue |
| `RestoreTest` and `RulingAfterRestoreTest`, false foundings | Weaker. They had to claim an order of service to be saved at all, but listed the founder first, so members refused them for that alone. With the check of rights taken out, `RestoreTest` and the case of a false admin still passed. They now list the true order, and both fail without that check |
| `AddedAfterRestoreTest`, a stranger's founding | As strict, since one seat has no order. It now also asks that her founding is saved, or it would pass for nothing |
| `HoldsAfterRestoreTest`, an admin's own successor | As strict. Its seats are in the true order, and it asks that her founding and her order are saved |
| `UndatedEntriesTest`, an honest erasure | Right for level 3, whose leaders lodge by the code that the simulation calls. But the old steps still hold below that level, and the README's line had lost its test. They are back, as a known issue. No test on real nodes loses a lodged order to erase |
| The script in which an extract named the wrong patient | As strict. Today's device refuses its stale correction, so 0.5.0 now makes the history, and the verdict is unchanged. It passes, and fails with the wrong patient if 0.5.0 does the extract and the audit too |

The README's ward that splits after a restore had only tests that ask for the warning. `OneSuccessorTest` now has one that is expected to fail.

## A correction that was dated later

**Checked by** a model that had not made [the change](bugs/bug-hl7-strikes-a-lone-old-result.md), by reading.

`Hl7UpgradeIT` now dates its correction in 2999, and asserts the same. It asks less, and the old test was wrong. Its correction was dated before 0.5.0 posted the results, and 0.5.0 kept no report's time, so nothing showed which was the newer.
It asked for a strike-out that could as well have removed the newer value. The old case is not lost: `OldPostingsTest.anOldResultGivesWayOnlyToAHigherStatusThatIsDatedAfterItWasPosted` asks that both values stand in doubt, though only on a note that imitates 0.5.0's.
The new date passes because a laboratory's clock is believed however far ahead it is, which is a known issue (`older-correction-strikes-a-newer.py`). Whoever fixes that must date this correction by the real clock, once the old listener has stopped.

## A second correction of what 0.5.0 posted

**Checked by** a model that had not made [the change](bugs/bug-hl7-clock-ahead-strikes-a-newer.md).

One case of `OldPostingsTest.anOldResultGivesWayOnlyToAHigherStatusThatIsDatedAfterItWasPosted` wanted a correction of 0.5.0 struck out by one with a later date. It now wants both in doubt.
The change is justified: the two dates are by different clocks, so the strike-out could as well have removed the newer value. The rule was wider than that reason, and [has been narrowed](bugs/bug-hl7-old-result-outlives-its-withdrawal.md).

## After 0.6.0

**Checked by** a model that had written none of these, against `1bbeab34`.

| Test | Verdict |
|---|---|
| `DoubtByDefaultTest`, `WhatAReportReplacesTest` | Their cases about which value stands went with striking out. But nothing asked any more that a report is marked *whatever* the next one changes. That property is back for marks, with reports that are only a note, twins with one code and a late report after a withdrawal (`WhateverChangesTest`). All pass |
| `OldPostingsTest`, `ForgottenPostsTest` | Weaker: only an old heading with no status was left. Preliminary and corrected ones are back, and pass |
| `SensitivitiesTest` | The correction that gives its parent another placer's number is back, and passes |
| `AnyOrderOfArrivalTest` | Stricter. It asks for each report's exact marks in every ward, with crashes and lost notes |
| `FormsByLevelTest`, `UnmarkedRepeatsTest` | Rightly gone, since nothing is written below level 3. The device that was away is in `FeatureLevelsTest`, and `Hl7UpgradeIT` holds marks back below level 4 |
| `SecondOwnerAtLevelTwoTest` | It cannot be set up any more. `TwoOwnersTest` feeds an empty second owner, and `WitnessesFromLevelOneIT` does so from the real 0.4.0's folders. That one checks heads, where the old test checked a removal |
| `SyncSpreadTest` | Its class is gone. `ResumptionsTest` and `StreamTest` came in its place |
| `ToolsTourIT` | It asks less of five new options and one example. `SituationsTest` runs `--slow-syncs` and `--noisy-hosts`. `--cut-lag` and `--no-stalls` are tested only for their refusals, and `--pin` and `bench --stores` not at all. Left so, for the suite's time |
| `OutdatedFoundingTest` | It asks the same of the stale founding, and now its exact refusal. It no longer has a send waiting behind it, which only a device below level 3 could arrange |
| `Silence` | As strict. It excuses only a page's renewal after 55 s, and `WatchTest` pins that |
| `PipeIT`, an expiry | As strict: the text now expires in the queue, before the file does. But that left 2 s of its fixed pause to spare, so it now waits for both answers instead |
| The fix for [a thief's first link](bugs/bug-a-thief-signed-the-first-link.md) | Right, but not whole. An accomplice whom the thief appointed got past it. That is fixed, with a test that failed first |

Four promises changed.

- **A replica with an old disk causes no loss.** It had become weaker in one case, at level 4. If the only other replica with a message was silent, and both witnesses that heard of it were rolled back too, the shard [went on without it](standing-in.md#what-it-costs), where 0.6.0 waited. The default now waits again.
- **Marks.** Different, and weaker in one way: the ward no longer sees only the values that stand, and must follow a mark. 0.6.0 did not keep that promise. What is promised now can be checked exactly, and is.
- **`cluster vouch`.** No weaker unless an operator gives her word. The promise about rollbacks did not name that limit in its own row, and now does.
- **A first message that waits for a shard.** 0.6.0 waited so too on a device that had just started, and did not say so. Only the wait after a growth is new, and without it two people [got two chats](bugs/bug-two-chats-after-a-grow.md). It does not come from the one queue, and `OneChatTest` now shows that it holds up no send to a ward.

## Tests that were steadied for 0.7.0

A model that wrote none of [these changes](flaky-tests.md) read each.

| Test | Verdict |
|---|---|
| `DirectoryTest` | It asks less, and the old test was wrong: the product dials a second host after 500 ms by design. An earlier call still fails it |
| `PlantedDelayTest` | It asserts the same blame, at 30 sends a second for 100. So it no longer shows that under the heavier load |
| `FailoverTest` of `lab` | It now kills a node only once every node calls the cluster settled. The 116 s without a leader that led to this fit the [documented wait](../docs/replication.md#restarting-beside-a-dead-node) for a node that was just shunned, but **that was not shown, and the change could hide a bug** |
| All of `consensus` that run nodes in one process | Their nodes report no delay, so none sees a handover for slowness. `HandoverRuleTest` and `SlowNodeTest` test those |
| `GatewaysAndStoresTest`, `ReturningDeviceTest`, `ResumedMemoryTest` | They assert the same, and wait for it |
