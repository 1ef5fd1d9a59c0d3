# Seeds that were not fixed

**Found by** the simulation, among 8,510 fresh seeds. Any change of timing redraws them.

**8001430: a send waited 7.6 s longer than allowed.** Its device was 9,900 entries behind on a slow link, and an order to erase lay near the end. `ErasureScout` reads ahead to that order and keeps only hashes, so the backlog was fetched twice.
A change of leader had also had the first page sent five times. The send then ended rightly. It now keeps the first 4 MiB of those pages in memory, and takes them in once the order is found (`LongWaitsTest.aBacklogThatEndsInAnErasureIsFetchedOnce`).
Keeping more would mean storing entries whose missing bodies nothing yet explains.

**8005006: a send waited 5.2 s, where 5 are allowed.** A member left the hospital, and the ward paused for 3 s while devices asked the witness to date her last entries, as [the manual](../../docs/roster.md#revoked-devices) says. The sender's round trip was 390 ms. It has no test of its own.

**8006170: a catch-up ended short, after a lie had ended.** The relay had been altering that device's entries until half a second before the catch-up began, and the device was still raising alarms over them. `catchUp` ends when an alarm stops it. The checker excuses only a read during the lie, and was left so.

**8006886: an isolated node gave receipts for newer entries.** It became leader after the cut, and the simulation's stand-in for Raft gives a new leader all of one shared log. The majority had saved those entries, and a real replica could not have had them. The stand-in was left so.

**8000633: the checker saw a leak, and there was none.** A rota removed someone from a role's conversation, and a restore cut that entry. She was back on the rota 14 s before the successor was founded, and stayed on it, so nobody repeated the removal.
`Secrecy` looks for an entry that adds her again, and knows nothing of rotas. It was left as it is, so a seed like this one fails wrongly.

On the released code, 1,998 of seeds 9000000 to 9001999 pass. Neither of the other two has a test of its own.

**9001505** is like 8006170: a catch-up began 0.8 s after the relay had stopped altering that device's entries, and ended one entry short, just before further alarms.

**9000398: two sends never ended.** The witness showed their author as removed, at an index past what a restored shard had kept. They were neither saved nor refused 160 s later. Why was not traced.

**Cost.** None.

9000398 has since been [traced and fixed](bug-send-waits-for-a-claim.md). [So has 9001505](bug-catch-up-gives-up-on-old-failures.md), which was the product's fault, and not the alarms' doing.

## After 0.5.0

Of 2,000 fresh seeds from 12000000, one of 1,600 failed on `d730e56f`, and one of 400 on `653732cc`. Neither has a test, and the checker was left as it is.

**12001461: a correction was "refused for no reason".** The reason was `CORRECTED_SINCE`, 3 ms after a message from its author's other device was saved. The checker has no rule for that refusal, and the record does not say what a message corrects.
So the refusal is likely right, but that is not shown.

**12001872: a device "never falls idle".** In two conversations with a role, some of the 36 devices looked up its rota in each of the checker's eight periods of 40 s. Each asked only a few times, and they thinned out.
The likely cause is that describing such a conversation, as after any change of its status, asks for the rota (`Summaries`). Nothing waited.

11000895 and 11000914 had failed on `fd84a91e`. They pass on `d730e56f`, and were not traced. That proves little, since any change of timing redraws a seed.

## Idle devices that still look up a role

Seed 5500173 never falls idle. A reader's first statement of someone else's call goes through `Summaries.of`, which has `KnownDecrees` refresh the role, and readers' turns spread those lookups over minutes. It is no loop: 18 devices asked one to three times each.
With that refresh left out in `OpenCalls.due`, for others' calls to a role whose rota is known, the seed passed. That change is now made, and 5500173 and 12001872 pass (`WhoIsCalledTest.aReaderStatesACallOnARoleWithoutLookingItUp`).

13002740 looked alike, and still failed. Four devices watched a call on a role for which they were given no rota, and `Escalations` asked again every few seconds, as it would have for 12 hours.
It now waits for as long again as the call is old, up to 5 minutes, or until the rota comes (`aDeviceThatIsGivenNoRotaAsksForItEverLessOften`).

## A rule for `CORRECTED_SINCE`

The record now says what each correction corrects, and whether it names a patient or withdraws. The refusal has cause only if, among the versions that had landed, the one that stood was a withdrawal or had another patient than its author's device could know (`Versions`, `PromiseTest`).
The first rule went by the order of landing, and failed 13002582, whose refusal was right: versions count in their order of writing. That seed and 12001461 pass, but the second may have been redrawn.

## Seeds from 13000000

Five of 3,000 failed on `f04a1c79`. 13000262 was [an unflagged fork](bug-new-device-forgets-a-fork.md). 13002582 is like 12001461, and 13002740 like 5500173.

**13001948: a device "never told its listener", and lacked the title.** Its user had been removed, and added again after a restore. It held the successor, and was fetching the end of the earlier part, which listeners must hear first. The record ended 94 ms before that answer came.
The simulation had called the run settled, since it looks only at the parts of which a user is a member. It now ends once no device has asked anything for a second, or after five.

## Seeds from 15000000

Four of 2,000 failed on `1f83c7f7`. None lost a message or left a wait open. The first three below still fail.

**15000603, 15001002 and 15001559: a send was "refused for no reason", as `EXPIRED`,** 0.4 to 8 s after it was written. Each was written while its device's clock was fast, by 32 to 268 s. The clock was put right, and the device started again with no clock that had run through the gap.
It found a time of writing that lay ahead, could not know the send's age, and let it expire, as `SendAges.onOwnClock` intends. A build that printed each such decision named the times of writing of these very sends.
The sender is told, and nothing is sent late. The checker allows only for clocks that jump forward. The manual said that setting a clock back costs a send no time, and now names this case.
It is a known issue (`ClockJumpsTest.aSendLosesNoTimeFromAClockThatIsSetBackWhileItsMachineIsOff`).

**15000524: an isolated node "gave a receipt" for a newer entry.** It did not. During n1's cut the simulation forked the relay, and the twin signs with n1's key. The trace shows the device reading that receipt from the twin,
for an entry that n2 had saved with a majority before the fork. The record went by the signer's name.
It now names the twin for a receipt that the device had from the twin, until a real node gives it the same one (`TwinReceiptsTest`). The checker's rule is unchanged, and the seed passes with the same counts.

## A removed member's send

On `ac2b86ee`, seed 20000047 took 15.6 s to refuse one. Her device held a part through her removal at 131, and had known for over two minutes of a receipt for 182, which might have seated her again.
`OutsiderCheck` waits 15 s for such entries, and counts only the time that it has watched since her send. A build that printed each decision showed that wait, from its first look to its last.

It was left so. Counting from the restore's notice would trust the device's clock, and a fast one would refuse a member whose addition is about to be handed back. Later changes redrew the seed, which now passes, so `AddedAfterRestoreTest.andSoonIfTheRestoreIsLongPast` holds the case.
