# Setting a run up, and what a recipient costs a store

The aims were half the time to set up, and 4 cores of stores for the hospital where they took 8. **Both are missed.** Connecting among sites runs at over three times its pace, loading hardly faster, and stores take an eighth less.

## Setting up

| Phase | What bound it | Change | Gain |
|---|---|---|---|
| Enrolling | The coordinator, at 220 µs a device. Half was checking certificates | Each worker checks its own | None seen on separate machines: 35 s for a third, against 37 |
| Loading | A shard's applying thread, at 54 µs a conversation | Unsynced facts are indexed only when their kind is read, and unknown fields are sought without listing the known | 29 µs, by a profile. Syncing rose from 29 to 35, and now has a thread for each replica that fills up |
| | Workers had 160 MB under way to queues of 64 (computed). A refusal slept, and then repeated saved frames too | A window by the number of shards, through gateways only | Not isolated |
| Connecting | A fixed window, in which a device spent 3 s timing sites | The window widens while answers take under 1.5 s, and narrows when they do not | 5,500 devices a second at a third. Earlier runs had 1,500 to 1,800 |
| The report | Leaders list every sender's heads, on two threads each | The audit runs beside the judging, and a scan fetches its records together | Not isolated |

A follower could also be a minute behind at time 0, since a leader loads with only one. Time 0 now waits for it.

**On one quiet machine a tenth of the hospital took 37, 37 and 35 s against 42, 40 and 37,** in turn. That is one shard, no sites, and servers that are still compiling.

A third of the health system then took 338 s, once, on 6 stores with 6 shards and 18 witnesses. Earlier runs took 337 and 440.

| Seconds | What for | Evidence |
|---|---|---|
| 35 | Enrolling | |
| 100 | Importing | A store's threads had run about 140 s applying, 95 compacting, 90 collecting and 65 sorting wraps. Applying waited for a core for two fifths as long as it ran |
| 20 | One import that a change of leader lost, and that was repeated after 30 s | It ran beside the next row |
| 90 | Probably filling the witnesses. One generator also lost 491 core-seconds to its host | By time 0 six owners' threads had run 175 to 185 s, six 90 s, and six 8 s |
| 40 | Connecting 99% of the devices | |
| 50 | The last of them, and the limit on waiting for spares | |

**Our wrong guess was that the applying thread alone bound loading.** A witness owns whole shards and has one thread for them, so no more witnesses serve than there are shards, and the fill is as serial as applying was.
A third of that thread's work during the fill lists each founder's conversations to a connection that ignores them. Until that goes, only more shards and more stores shorten loading.

A worker holds 1.9 KB for each conversation that has a member there, by a histogram of its heap. With many workers that is 125 MB for 1,000 devices of the health system.

## Recipients

In a profile of separate machines, finding recipients and linking their trails was half of a follower's applying, and a quarter of a leader's.
Each name waited for memory about eight times: a map's table, its node, the key and its bytes, the user, their connections, and their trail.

`ShardBenchmark` drives a leader and a follower from a gateway's bytes to the bytes of the pushes, with no Raft. These are µs for each message, two builds side by side on a loaded machine, so only a row's own figures compare.

| Change | Sequencing and syncing | The leader's applying | A follower's | Its syncing and digests |
|---|---|---|---|---|
| Users are numbers, in flat arrays. A follower keeps a ward's list. The learner visits only unknown digests. The sequencer prefetches | 9.4 to 8.6 | 10.8 to 10.3 | 7.1 to 4.3 | 1.8 to 1.2 |
| A command's names, and then its connections, are fetched together | | 15.7 to 11.3 | 5.5 to 4.9 | |

Both builds then took turns on a quiet 32-core machine, with 4,000 messages a second on three stores and one shard. The changes to setting up were in the newer too.

| | Before | After |
|---|---|---|
| The stores' cores, less the compiler | 1.48, 1.48, 1.40 | **1.30, 1.31, 1.30** |
| Applying | 0.26, 0.27, 0.26 | 0.21, 0.21, 0.20 |
| Learning digests | 0.07, 0.09, 0.07 | 0.03, 0.03, 0.02 |
| Sequencing | 0.09 | 0.09 |
| Links, the log, and links to witnesses | 0.73, 0.74, 0.71 | 0.72, 0.71, 0.68 |
| Delivery p50; p99, ms | 30.6; 51, 30.6; 51, 30.1; 49 | 30.3; 48, 30.2; 47, 29.8; 48 |

## What stands in the way

Over half of what is left is in links, the log and lodging, which are mostly paid for each proposal. Only fewer proposals would halve it, and [those cost delay](hand-offs.md). The sequencer's prefetch showed no gain there.

Garbage hardly changed. A message makes 18 KB on its leader and 2.5 on a follower, besides Raft, in some forty places of which none is a tenth.
Twelve nodes against three, the whole hospital, and `dense.json` against NATS were not run again.

```sh
mvn -q -pl relay -am test-compile && ./chainmail --version
java @dist/lib/common.options @dist/lib/server.options -Xmx3g -cp relay/target/test-classes:dist/lib/chainmail.jar \
    org.chainmail.relay.shard.ShardBenchmark /tmp/empty-folder 200000       # conversations
```
