# Removals that had to queue fell ever further behind

**Found by** `bench workloads/hot-churn.json`, in [two runs of five](../cost-of-the-fixes.md#a-ward-whose-members-keep-changing). The fix for [starving removals](bug-156-removal-starves.md) caused it.

**Cause.** Once removals have waited a second they land one by one, oldest first, since each voids the others. A build that logged each hold showed about 240 ms for each, and the workload brings one every 250.
So a burst or a slow moment made a queue that hardly shrank. Each removal took three round trips, because its first place is one that any message may take, in case a rival voids it.

**Fix.** No rival can void a removal that the others wait for, so its first place is firm.

**Test.** `RivalRemovalsTest.removalsThatHaveHadToQueueDoNotFallFurtherBehind`, with admins 90 ms away. After 20 s, 19 still waited before the fix, and 7 with it.

**What was tried,** three runs each, on a machine whose host took much of its time:

| Build | Slowest delivery, s | |
|---|---|---|
| As it was | 1.1, 2.1, 2.5 | In the third, removals were held for 17 s of 30 |
| No seniority | 20.9, 3.5, 11.3 | The generator was a second late in two |
| Removals run freely after each hold, for three times as long | 6.0, 5.9, 10.7 | |
| Removals do not wait for the witness | 1.4, 32.2, 2.4 | In the second the generator was 3.5 s late, and hundreds of sends starved at once |

Slow turns were a wrong guess: they took about a second at most of any run of these with seniority. Receipts that wait for the witness were not tried apart.

**Left.** The queue still grows if removals come faster than one in two round trips (`norDoThoseOfAdminsWhoAreFurtherAway`, [since fixed](../major-incident.md)). In the simulation, with admins 70 ms away, it was at times longer than before: 11 against 6.
A change is still slower than in 0.3.0. It is now [reported only once the witness has synced it](bug-035-removal-done-before-it-is-safe.md), which takes another round trip and the witness's batch of 80 ms.

**Cost.** Messages wait one round trip for such a removal at its first try, and not at its second. [The figures](../cost-of-the-fixes.md#a-ward-whose-members-keep-changing) show no clear cost at p99.

## Removals waited for an epoch that nobody still wanted

**Found by** that test, which had 10 removals waiting, wants fewer, and was for a while marked as expected to fail.

**What changed.** By bisection, `689fe160`, on which the fix above was rebased. It has nothing to do with removals: it gives each simulated node another thread, and so redraws the run. The new run met an older flaw.

**Cause.** Members open epochs as a chore, to pass on older keys. One whose epoch had been voided twice counted as starving, and removals waited for it for 2 s or more. But it had dropped the chore, and was not coming back. The trace had stalls of 0.6, 0.7 and 1.9 s, where a removal takes 0.2 s.

**Fix.** A run that only opens an epoch is awaited for eight of its sender's round trips, without the 2 s on top.

**Test.** The same, with its limit, timing and seed unchanged, and no mark. Removals that still waited, with seeds 1 to 8:

| Build | Waiting |
|---|---|
| Neither fix | 19, 19, 20, 21, 19, 20, 20, 18 |
| The first | 10, 5, 5, 4, 6, 4, 6, 7 |
| Both | 5, 7, 6, 6, 6, 6, 5, 6 |

So this ends that stall, and does not shorten the usual queue.

**Cost.** A nearby device that must open an epoch of its own, amid several removals a second, is waited for less long. No test has one. Not measured on real processes.
