# A major incident stopped the chat

In `incident.json` traffic jumps eightfold, and three channels of up to 400 run hot while their members change. At a tenth, 0.3.0 had a delivery p99 of 0.4 to 0.5 s.
0.4.0 had 8 s once, and twice never recovered. The relay was not busy, and the devices' threads were full.

```sh
./chainmail bench workloads/incident.json --scale 0.1 --history-cap 2000 --no-rehearsal
./chainmail bench workloads/hot-churn.json --light --history-cap 2000 --no-rehearsal
```

**Two wrong guesses.** We suspected removals that queue for the witness, and then, from reading the code, the mending of keys. A flight recording of a collapse
showed neither at its start. From the alarm on, 25% of the devices' Java samples were in `LastWords`, and mending stood out only 30 s later.

## The loop: a late message cost as much as it was late

To [mark a message as overtaken](bugs/bug-new-overtaken-mark-lost-when-crossed.md), a reader looks for its author's later words among the entries that the author had not seen.
Each push had a new reader, which loaded all of those, up to 1,024, and decrypted one for every device among them. In a hot channel nearly every message is crossed.
So slow devices made senders miss more, and that made each delivery dearer on all 1,000 devices.

A device now remembers who wrote the entries that it has looked through (`RecentAuthors`), and decrypts only the author's own. That takes 12 KB for each of at most 32 conversations.
An index in the store would do the same, but in three stores and with a conversion. `LateMessagesTest` counts entries read: 380 more missed messages cost 7,600 more reads for 20 late ones, and now under 800.

## Four more that grew with the load

| Cause | Fix | Test, and its count before |
|---|---|---|
| A removal is delivered ahead of its epoch. A rival sealed its next try between the two, and so did not pass on the winner's key. Every member then raced to mend the chain, each fetching all certificates and wrapping to all devices. A removal on its way dropped the mending key in turn | A rival waits up to 100 ms for the epoch. A large ward mends only in a lull, since any next epoch does it | `KeysUnderChurnTest`: 17 lookups of everyone for 2 removals, and 41 for 20. Now one each |
| Each removal voids the epochs of all that wait. So they landed one by one, and all wrapped again each time, to more spoiled groups | One device's go as one run. One that was voided twice goes alone, and one epoch follows all such | The same: 1,810 wraps for one admin's 20 removals, now at most 100. `RivalRemovalsTest`, with admins 200 ms away |
| Each change of members had every device walk all earlier ones three times: 10% of the samples once the loop was gone | `RosterLog` keeps what a plain change cannot alter | `LongRosterTest`: 498 KB allocated for each of 3,000 changes |
| A device kept 128 pushed wraps, its user's other devices' included. Some 50 queued removals pushed out the ones that it needed | It keeps only its own | `KeysUnderChurnTest`: a fetch, and now none |

**Devices that waited for a key.** A longer incident had ended with online devices waiting for a key, 2,000 entries behind their own head. We ran `hot-churn.json` for 68 s on a starved machine, with 8 threads.
0.4.0 ended with 204 changes unfinished and long-standing members waiting for a key, after 10,568 fetches but only 48 wishes. So the keys were on the relay, which fits the last row.
The answer to a fetch queues behind a device's backlog, which was 16 s, or about 2,000 entries at that rate. That last step is inferred: the sampled devices had shown all that they held.
With every fix the same run finished everything within about 10 s of its end, though with a p99 of 24 s. The machine's other load differed between the two.

## What each change gained

On a machine of 32 cores that ran nothing else, in ms. Each row adds to the one above. The incident has one run a row.

| Build | Incident: delivery p99 | Change p99 | `hot-churn`: delivery p99 | Slowest change |
|---|---|---|---|---|
| 0.3.0 | 388 | 1,253 | 576, 564, 535 | never, 5,902, 11,190 |
| 0.4.0 with `RecentAuthors` | 673 | 2,783 | 505, 466, 513 | 2,658, 3,154, 2,869 |
| Mending in a lull | 654 | 2,398 | 596, 528, 523 | 3,457, 3,039, 2,708 |
| Going alone after two voidings | 573 | 1,916 | 597, 676, 648 | 1,838, 1,524, 1,782 |
| Or after one (not kept) | | | 561, 725, 569 | 1,362, 1,323, 1,368 |

So the first fix alone ends the collapse. The other changes were not timed apart. All of them together, on another such machine, with the incident in turn with 0.3.0:

| | 0.3.0 | All fixes |
|---|---|---|
| Incident: delivery p50 | 93, 88, 84 | 91, 98, 87 |
| p99 | 672, 505, 431 | 1,102, 792, 412 |
| A change of members, p99 | 2,183, 1,500, 1,092 | 2,394, 2,697, 1,396 |
| `hot-churn`: delivery p99 | | 767, 758, 723 |
| Its slowest change | | 1,723, 2,002, 2,078 |

Everything finished, with no violation. **The incident's p99 is above that of 0.3.0 in two runs of three.** From 45 s on the two differ mostly in the seconds around the second race. That was not traced.
The host was busy in the first pair. `hot-churn`'s messages are about 250 ms slower at p99 than with the first fix alone, and its slowest change a second quicker.

**Twice the load,** one run each. The incident with `--rate-factor 2` had a p99 of 17 s, and finished everything within 10 s of its end. `hot-churn` with twice the messages and changes had 1.4 s, and its slowest change took 3.1 s.

In simulated time, with 160 members, 40 of them online and 30 to 200 ms away, 69 changes in 15 s took this. One seed a row.

| | Keys made | Wraps | A change, p50 |
|---|---|---|---|
| As it was | 145 | 57,363 | 7.8 s |
| Only dropping a mending run when a rival's epoch lands (not kept) | 99 | 48,267 | 7.4 s |
| Only mending in a lull | 70 | 26,222 | 7.3 s |
| That, and going alone | 33 | 14,700 | 3.0 s |
| And the leader holds no removal for a lone one | 35 | 13,307 | 2.1 s |

## What failed

- **Dropping a mending run** added almost nothing to the lull.
- **Going alone only after a second,** to spare messages the wait. By then the leader already takes removals one by one: at eight a second, a change's p50 was 1.6 s against 0.6.
- **Lone removals at first saved no wraps** when 24 admins removed at once: 6,991 against 6,925. Each removal is delivered by itself, and every remover made an epoch after each. They now pause (`AfterRemoval`). One device's run of removals had the same flaw.
- **Denying a repeated epoch a firm place** changed nothing.

## Left

- Nobody can send between a lone removal and its epoch. That is a round trip of the remover, or about 3 s if all the removers vanish.
- With `--witnesses 0` the incident leaves 27 changes and some sends pending. Those that we sampled were by newcomers, who send nothing until their checkpoint is confirmed.
- Once a ward has recorded a revocation, each change walks the roster again. `MembershipChanges` always does (2% of the samples).

## With all the other fixes

Commit 76607af1, at a tenth, in turn with 0.3.0. Every run finished everything, with no violation, but 0.3.0 is still faster.

| | 0.3.0 | 76607af1 |
|---|---|---|
| Delivery p50, ms | 82, 82, 77 | 93, 85, 95 |
| Delivery p99, ms | 422, 349, 339 | 614, 513, 591 |
| A change of members, p99, ms | 1,112, 1,135, 1,042 | 1,719, 1,417, 2,357 |
| The generator's greatest lateness, ms | 107, 96, 93 | 1,008, 1,002, 1,003 |

A lateness of almost exactly one second in each run suggests a timer. It has not been traced.

## After the new message path

`ad22f749`, in turn with 0.3.0 on an idle machine of 32 cores. Every run finished everything, with no violation. The line with the p99 of all deliveries was lost from two of the three reports.

| | 0.3.0 | `ad22f749` |
|---|---|---|
| Delivery p99, ms | 430, 359, 406 | Lost, 338, lost |
| The same, for devices that stayed connected | Not reported | 365, 313, 427 |
| The same, for full devices | 422, 305, 394 | 351, 301, lost |
| A change of members, p99 | 1,200, 1,172, 1,428 | 1,105, 1,054, 1,149 |
| The slowest race, saved | 2,089, 2,157, 2,423 | 1,545, 1,622, 1,632 |
| Relay cores | 4.1, 3.9, 3.9 | 4.8, 4.6, 4.7 |
