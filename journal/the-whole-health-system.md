# The whole health system

**The questions.** No one machine holds a million devices and their 1.8 million sockets. Does the whole workload run, and what does a message cost beside [a third](a-third-with-a-cut.md)? What does cutting a site off cost there?

It ran once, at `6a1d62da`, as `health-system.json --sites 12,22,30 --history-cap 2000 --no-rehearsal`: 1,001,465 devices, of which 600,299 were connected, and 20 million conversations.
There were 18 stores of 8 cores with 12 shards, 75 gateways and 51 witnesses of 3, and 112 workers of 5. Of those 256 virtual machines, 233 were starved for part of the run, and one store lost 38% of its time.
Over the whole run, a round trip to a machine took 3 to 28 ms at the median, and 28 to 143 at p99. Enrolling took 107 s, loading 256 and connecting 164.

**It carries the peak while calm. It does not carry on well through the loss of a site.** The first site was cut off from 46 s, and the cut ended between 71 and 74.

| Seconds | Delivery p50, ms | Each second's p99 | Relay cores | The generator ran late by, p99 |
|---|---|---|---|---|
| 20 to 45, calm | 91 to 110 | 215 to 429 | 66 to 79 | 5 to 37 ms |
| 46 to 57, the cut | Up to 2,628 | **9,495 to 29,360** | 59 to 95 | Up to 349 ms |
| 58 to 71, still cut | 287 to 1,053 | **26,149 to 33,620** | 77 to 89 | 5 to 26 s |
| 72 to 89, healed | 313 to 1,656 | **18,448 to 30,769** | 90 to 155 | 12 to 24 s |

All 8,097,868 saved messages were checked with the relay afterwards. None was lost, doubled, reordered or altered, and nobody read after any of the 12,260 removals.
**But the run failed.** When it stopped waiting, 2,290 sends were not saved, 110 changes of members were neither saved nor refused, and 39,760 deliveries had not come. For 603 of those, the recipient thought itself up to date.
We do not know whether they would have come. Races took 47 s at the median, catching up 24 s, and the slowest new device 12 s.

## What broke

The first eleven seconds of the cut are the relay's, since the generator was at most 0.35 s late. Over the run, the wait at gateways' turnstiles was in the bucket that ends at 1 s at the median, and past the last bucket at p99.
Syncs and replays waited up to 2.5 s at p99, while the sequencer's queue stayed under 10 ms. So the queue is in front of the shards, as it was at a third.
Our guess, which is not tested: 200,000 devices are taken over at once, each syncs with all 12 shards, and that is nine times the third's work for three times the leaders.

From 58 s the generator was late as well. At a third, that was when the lost witnesses' devices dialled others. The later changes that spread those dials did not prevent it.
The full report was over the size that could be fetched from its machine, so only these figures and the servers' logs were kept.

## The cost of a message

| Size | Gateways and shards | Relay cores at the calm peak | Relay µs a message | Witness cores, over the run |
|---|---|---|---|---|
| A third | 27 and 4 | 19 to 25 | About 640 | 13.6 |
| The whole | 75 and 12 | 66 to 79 | About 720 | 48.0 |

That is an eighth more, and the targets of 45 and 8 cores are missed. At a tenth of the peak's rate, the relay already took 51 to 59 cores. So most of the cost comes with the connections and links, and not with the messages.
These machines allow a process 20,000 descriptors, which forced five times the gateways that the manual advises.

## Again, plain and then with a cut

**The questions.** What is the p99 of the whole plain peak? And is a cut survived, now that [dials no longer block the loops](everyone-reconnects.md) and syncs give way to sends? Neither fault showed on one machine.
Setting up is most of a run's cost, so one run answers both: the workload's 90 s, and then a further phase of 60 s at the same rate, with 11 more joins and no race.

It ran once, at `8963aa4a`, on the same layout. **It left no report, so there is no p99 and no check of the answers.** Starting the machines and setting up took five minutes longer than before, which we had not allowed for, and they had to go back 15 s after the last send. These figures are from its progress lines.

| Seconds | Saves a second | Sent and not yet saved | Relay cores |
|---|---|---|---|
| 24 to 94, plain | About 100,000 | 22,000 to 56,000 | 77 to 96 |
| 99 to 109. The cut began between 95 and 98 | **About 12,000** | Rising to 1.1 million | 79 to 85 |
| 109 to 119 | 42,000, then 92,000 | 1.4 million | 90 to 94 |
| 119 to 149. It ended between 120 and 123 | 64,000 to 122,000 | 1.7 million at most | 111 to 140 |
| 165 | | 216,000, and falling | 92 |

So the whole plain peak was carried, and **the cut was not.** Sends were nearly stopped while the relay had cores to spare, which fits [windows that kept no room for taken-over devices](sends-behind-a-takeover.md). That was changed after this run, and is tested only in a model.
