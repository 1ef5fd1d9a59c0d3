# The load generator

`bench` has to run 150,000 real devices, which hold 21 million views of 3 million conversations and
are shown 586,000 messages a second, and still leave the relay as the thing that is measured.
[Benchmarking](../docs/benchmarking.md) describes the method. This file gives the reasons, and
[trusting-the-bench.md](trusting-the-bench.md) what an independent run later showed to be wrong. [delivery-cost.md](delivery-cost.md) and [generator-stalls.md](generator-stalls.md) have its costs.

## Nothing is sent that can be derived

| Option | Cost | |
|---|---|---|
| The coordinator streams the schedule | 54 million sends at scale 10, through one host, during the run | No |
| Every worker derives all of it from the seed, and keeps its part | One pass before time 0 | Chosen |

The same goes for conversations. A signature is not hashed into the chain, so any worker can derive a
conversation's state from the seed without signing, and only its founder's worker signs and loads it.
A conversation that the schedule never uses stays an id. A message's id holds its number and length,
from which any recipient derives the bytes that it must hold.

Certificates are the exception. Deriving them would put the authority's key in every worker, and
checking them there costs about 110 µs each in every process. The coordinator checks them once and
sends them out.

## Samples are judged afterwards

Whether a delivery is a sample depends on things that its worker cannot know yet: whether the sender
dropped before its receipt, or whether the change that added the recipient was refused. Recording
into histograms at once would get those wrong, and could not count what never arrived. So each worker
lays out one slot for each message and recipient (12 bytes), fills them in away from the devices' loops,
and histograms and checks are computed once the fate of every send is known.

Loss and lateness are kept apart, since a hopelessly slow run must still be able to show that it lost
nothing. A message is lost only if a device passed over it or the relay no longer has it.

## Clocks

Hosts' clocks agree to tens of milliseconds, which is the size of the figures. One estimate of the
offset is not enough either: 50 parts in a million of drift is 60 ms over a 20-minute run. Workers
bound their offset by eight round trips every second, and the report gives the widest bound.

## What a delivery costs

The first version took 87 µs a delivery on an idle 8-core machine, which is 51 cores at full scale. In
a race on an idle larger one it took 19 µs, so 300,000 deliveries queued ahead of the racers' own
receipts. The profile was flat, and single pointer loads showed in it: each delivery wakes a device
whose memory is cold.

| Cost in the first profile | Share | What was done |
|---|---|---|
| Parsing, signatures, rules and receipts | 17% | Devices share the result for identical bytes at one head |
| Reports to the witness | 11% | Founding entries are signed before time 0, not for each report |
| The collector | 12% | Views are derived before time 0, receipts are compacted, and shown entries are dropped in the step that shows them |
| The store's lookups | 4% | Interpolation on the id's first word, with no pointer to follow |
| Sockets, TLS and link timers | 28% | Kept, as the real cost of a real connection. All links of a loop share one 0.5 ms timer |

A race then took about 10 µs a delivery, on a busy machine and with the collector and compiler
included. Decrypting is an eighth of that. It could be shared too, but then "verified and decrypted
on every device" would be true of almost no device, so at first it was not. [That changed](delivery-cost.md#sparing-the-core).

| Collector for workers | Seen |
|---|---|
| ZGC | Pauses under 0.1 ms, but no compressed pointers, and no huge pages on a default Linux. Without a cap it grew until a 125 GB machine ran out of memory |
| G1 | The least CPU, but every delivery leaves a view behind: pauses of 55 to 100 ms every 3 s, which alone break the target |
| Generational Shenandoah | Pauses under 1 ms on an idle machine. Chosen, with a heap of four times the live data plus 30 s of garbage, touched at the start |

## Devices must not wait for each other

On one machine, shift change at scale 0.05 had a p99 of 60 ms in a typical second and 390 ms in a
second with a race. The relay was not the cause: 1,000 devices each decrypted 300 messages, and the
other devices on their loops waited. A real device has a processor of its own, so any order in which
a loop serves its devices is slower than life, and the generator may choose the least misleading one.

| Option | |
|---|---|
| Make a delivery ten times cheaper | The profile is flat. Decrypting is a quarter of it, and stays |
| Fair queueing by CPU used | On paper, 5,000 waiting handshakes still delay a message by 5,000 shares. Not built |
| Four classes: brief work, senders' long work, other long work, new dials | Chosen. The loop serves its sockets and timers between long turns, and gives those half its time at least |

Devices that share nothing check 300 signatures in one step, so they have loops of their own.

A worker's compiler took 28% of its CPU during measured races, and 42% in its first 12 s. Hence the
rehearsal. It warms the servers too, which is how they run in a hospital, but it is no part of the
workload, so the report names it and [baseline.md](baseline.md) has figures without it.

One run each on a 32-core AMD EPYC virtual machine, with shortened phases. The relay and the witness
changed between the two commits as well, so the gain is not the generator's alone.

| | `b9b6672` | `b21a80b`, rehearsed |
|---|---|---|
| Shift change at 0.05: delivery p99 / p99.9 | 163 / 354 ms | 63 / 108 ms |
| Generator lateness p99 | 28 ms | 1.9 ms |
| Generator CPU for a delivery / a message | 106 µs / 1.7 ms | 103 µs / 1.6 ms |
| `ward-race.json`: last saved / last delivered, median race | 311 / 324 ms | 183 / 205 ms |
| Generator CPU for a delivery in a race | 7.0 µs | 5.8 µs |

So it became smoother, and hardly cheaper. On one busy core, side by side, the same change gave 69 µs
against 106, mostly from the collector and the compiler. On 32 cores the loops are nearly idle, and
probably pay for waking and for cold caches instead.

| Later change | Why | Seen |
|---|---|---|
| A device waits for another's check without blocking its loop | All ten recipients of a message missed the shared result at once, and ten loops waited for one signature | `dense.json` saved 14,700 a second before, and 18,000 after |
| Two million checked signatures are remembered, not two thousand | Devices that fell 100 ms behind each repeated every check, and fell further behind. An overloaded generator never recovered | 20,900 a second; lateness p99 from 505 ms to 16 |
| A busy loop reads its sockets once a tick | On one machine, the relay's write also pays for waking the reader | At scale 0.15, 6.2 relay and 9.1 generator cores, against 6.8 to 7.3 and 9.5 to 10.0. Single runs on uneven hosts, so only suggestive |

A delivery then cost 76 µs at scale 0.2 and 55 µs on `dense.json`, but still 116 µs at scale 0.05
without a rehearsal. One machine held a p99 of 81 ms at scale 0.15, and 142 ms at 0.2.

The generator's side of a TLS handshake costs about 0.5 ms
in BoringSSL. Handshakes were left as they are, and a node's users are spread over eight workers instead.

## Keeping wards hot

Ward messages that lose a race are nine tenths of the slowest 1% at full size. The chance of losing one follows the traffic that a message meets in its
own conversation, which is the sum of the squares of the conversations' rates over the sum of the rates. These figures are computed, for a quarter of the hospital:

| Option | The average ward message meets | Ward traffic | |
|---|---|---|---|
| Full size | 2.9 a second | | |
| `--scale 0.25` | 1.8 | A quarter | Too kind |
| Pin the wards | 2.9 | All of it, which is 247,000 deliveries a second | Does not fit on one machine. Not built |
| Keep every fourth ward at its full rate | 4.8 | A little over a quarter | The hottest ward is kept whole and weighs too much. Not built |
| Steepen the weights until the average is the same | 2.9 | A quarter | Chosen, as `--keep-hot ward` |

The very hottest ward is still cooler than at full size, so the slowest thousandth is probably too kind.

## Mistakes

- **Preparation drew senders who could not exist.** While a storm had every device offline, each
  arrival drew 10,000 conversations in vain, in every worker, at about 3 ms an arrival.
- **A dead link looked like a stuck send.** One send in 900,000 was neither saved nor refused. The
  cause that we could reproduce was in the emulator: closing a connection whose TLS handler had given
  up threw inside a timer tick, and the other links in that tick never woke again. The report now says
  what state the device of an unfinished send was in.
- **Preloaded views hid the members from the witness.** A view that began at the end of its history
  had no founding entry to show, so the witness knew nobody there. It did less work than it should,
  and never confirmed a joiner's checkpoint, whose sends then waited for ever.
- **The gauge cost relay cores.** Reading a remote node's CPU time scraped all of its metrics each
  second, which walked its data folder and counted its descriptors. It now asks for the one metric.
- **Threads repeated one signature check.** A message reaches all its recipients at one moment, so a
  table of finished checks missed on every thread. A thread now waits for a check that another began.

## Measuring one part alone

### Disk, once compacted

Run a workload twice with `--keep`, once at `--rate-factor 0.001`. Divide the difference in what this prints by the difference in
saved messages. Logs are left out, since their size is [bounded](../docs/replication.md#snapshots).

```sh
java -cp dist/lib/chainmail.jar relay/src/test/java/org/chainmail/relay/store/CompactedSize.java KEPT_FOLDER
```

### Applying alone

`ApplyBenchmark` gives the CPU time and garbage of each message on one leader and one follower, with no network.

```sh
mvn -q -pl relay -am test-compile && ./chainmail --version
java @dist/lib/common.options @dist/lib/server.options -cp relay/target/test-classes:dist/lib/chainmail.jar \
    org.chainmail.relay.store.ApplyBenchmark /tmp/apply 200000       # a new folder, conversations
```

### The witness alone

A small `bench` run overstates a witness's cost. `WitnessLoad` runs real witnesses and the devices' real head exchange, with made-up chains and no relay.

```sh
mvn -q -pl lab -am test-compile && ./chainmail --version
java -Xmx5g -cp lab/target/test-classes:dist/lib/chainmail.jar:dist/lib/lab.jar org.chainmail.lab.heads.WitnessLoad \
    workloads/shift-change.json 0.1 2 /tmp/witness-load       # scale, witnesses, a new folder
```

A last argument, `known`, first uses every conversation once, which makes a reconnect as costly as it gets.

### Which devices are full

One in 500 is, and a larger share in a small run, up to 300 besides the joiners. A full device's message counts as delivered once the conversation's line in the list is worked out.
Who is owed a message, and who may hold a key, follows from the indexes at which changes of members landed. Workers measure their clocks against the coordinator's.

## Drills

`lab/drills dist NEW_FOLDER restart` kills one of three nodes, then kills and restarts a second, and times the next send.
`lab/drills dist NEW_FOLDER flood` has one device send as fast as it may against a budget of 1 GiB, while a colleague writes.

`lab/capped` runs a workload through one gateway whose network carries only so many packets a second:

```sh
lab/capped dist NEW_FOLDER 33000 workloads/short-surge.json --scale 0.02 --light --no-rehearsal --history-cap 100
```
