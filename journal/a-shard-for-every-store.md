# A shard for every store

## The problem

[One shard for three stores](waiting-twice.md) was chosen on three nodes, where it saves a third of the cores at no cost in delay. At full size it gave a p99 of 0.6 to 1.3 s.
The [runs that showed that](full-size-again.md) had late generators, so the relay's share was not known. Here the generator kept up, and we read every server's threads each second.

## Method

`shift-change.json --history-cap 20000 --no-rehearsal`, laid out by `lab/spread` after `chainmail tune`, on a fresh cluster each time. There were 9 stores, 16 gateways and 9 witnesses
of 4 cores, and 28 to 30 generators of 8. All were virtual machines, with the Java options of the service units. Their network is a tunnel that runs on their own cores, 0.7 of a core on a gateway, and is not counted.
Runs 1 to 4 are of `3f7f3ec1`. Run 5 has the generator of `7241590a` and the default of `67b0aa66`. Later commits changed removals, restores and erasure, and were not run at this size.
Runs 2 to 5 had the same servers. A few starved generators were left out between them.

| ms | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| Shards | 3 | 3 | 9 | 9 | 9 |
| Delivery p50 | 79 | 83 | 55 | 52 | 52 |
| p99 | 682 | 523 | 236 | 753 | 201 |
| p99.9 | 2,236 | 1,748 | 860 | 2,318 | 484 |
| Frame to commit, p50 / p99 at most | 50 / 500 | 50 / 500 | 25 / 100 | 25 / 250 | 25 / 100 |
| 300 racers all saved, median / worst | 2,613 / 3,998 | 303 / 2,802 | 873 / 2,132 | 955 / 6,038 | 673 / 1,341 |
| A join, median / worst | 1,058 / 1,944 | 965 / 1,692 | 974 / 1,401 | 935 / 1,771 | 919 / 1,415 |
| Relay cores | 24.2 | 23.5 | 28.9 | 29.1 | 29.3 |
| Witness cores | 8.2 | 4.1 | 4.3 | 4.3 | 4.3 |
| Generator lateness, p99 | 1,376 | 4.5 | 8.1 | 7.1 | 4.3 |
| Machines named as starved | 18 | 11 | 17 | 17 | 11 |
| Violations | 0 | 0 | 0 | 0 | 0 |

Run 1 was spoiled by us. It had six witnesses with room for 18,800 devices each, so 37,000 devices kept dialling. In run 5 a round trip to a gateway took 4 to 11 ms at the median and 11 to 60 at p99.
A message crosses that network three times there and back.

## What the threads showed

With three shards, a leader's machine was 70 to 95% busy while six followers were nearly idle. A leader applies in half a core, where a follower takes a tenth. Each cycle of its collector
lasted 2 to 3 s, and the mean time to commit over all shards then went from 42 ms to between 100 and 140. Some leader was collecting for much of the run.

With nine, no thread of a store passed 0.38 of a core. The median fell by 30 ms. Every witness then owns a shard too, and the busiest owner takes 0.28 of a core where it took 0.77 to 0.85.

**So a cluster with more than six stores now has a shard for each.** Smaller ones keep what was measured on them. The price is 5.5 cores, and the delay comes first. Six shards were not tried. The p99 is not shown to be better in every run:
run 4 was worse than both runs with three.

The spells of a second or more that we traced, in run 2, were one gateway whose host took half a core from it. It repeated up to 1,800 segments a second, and its sixteenth of the devices waited.
Such a spell lasts under 10 s, so [the rule for slow nodes](slow-nodes.md) waits it out. No gateway sent its devices away in runs 2, 3 or 5, whose logs we kept. Run 4's spells look alike but were not traced.

## How far from the floor

| Cores, in run 5 | Measured | The floor that prototypes gave, on a faster machine |
|---|---|---|
| Gateways' loops: socket writes, TLS, signatures and parsing. 5.8 of it is the kernel | 14.8 | 6.7 |
| Links, on gateways and stores | 5.3 | 0.3 |
| Sequencing, applying, pushing and reads | 4.0 | 0.3 |
| Logs and syncs | 2.1 | 0.7 |
| Collector and compiler | 1.7 | 0 |
| Threads under 0.04 of a core, and the rest | 1.4 | |
| **Relay** | **29.3** | **8.0** |
| Witnesses: owners 2.1, sockets 1.5 | 4.3 | 0.9 |

`quiet-day.json --light` on the same machines, with a quarter of the messages, took **17.7 cores**, for a p50 of 37 ms and a p99 of 72 (one run). That is worse than the 11.6 of 0.2.0, and far from the target of 5.
So about 14 cores do not depend on the messages. We think that most are the 1,000 proposals a second, each of which reaches up to 16 gateways and wakes their loops. 0.2.0 let messages wait longer for each other.
A gap that grows while the load is low would win much of that back, at 5 to 10 ms for each message. It was not built.

The way from one socket to another still crosses 19 classes that [the architecture](../docs/architecture.md#the-path-of-a-message) names, besides plumbing, against a target of 12. Each has one job, and joining them would have saved no work.

## Three hospitals, again not timed

`short-shift.json --scale 3 --light` was started on 205 machines: 27 stores, 48 gateways, 26 witnesses and 104 generators. The cluster formed, 450,000 devices enrolled in 2 minutes, and
9 million conversations were loaded in 55 s, at 165,000 a second. Then two workers gave up on the authority, whose handshake took over 10 s, and that ends a run. The authority shared 4 cores with a store. Why it was slow
is not known. We noticed three minutes late, and too few machine hours were left for a second try. The next try should give the authority a machine of its own.

What follows is therefore a model. Shards and gateways grow with the scale, and a message between nodes costs 58 µs at its two ends.

| For each hospital | Scale 1 | 3 | 10 |
|---|---|---|---|
| Gap between a shard's proposals, ms | 9 | 16 | 24 |
| Proposals a second | 1,000 | 580 | 375 |
| Gateways that each reaches | 16 | 46 | 155 |
| Messages to gateways a second | 16,000 | 27,000 | 58,000 |
| Cores | 29.3 | 29.9 | 31.7 |

That is 2% and 8% more for each message. It leaves out the waking of gateways' loops, which could double the difference, and the syncs that fewer proposals save.

## Wrong guesses

- **"The number of shards is only a matter of cores."** On one machine it was, because the leader could use any idle core.
- **"Six witnesses will do."** The limit on descriptors decides that, and the journal already said so.
