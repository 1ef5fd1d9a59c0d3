# Every message wakes a closed phone

Only an urgent message woke a phone, because its sender asked the authority to. That cannot serve every message: each request costs a handshake with one process, and at the peak four phones in ten are asleep.

## Who finds the sleepers

| Option | Verdict |
|---|---|
| The sender asks, as for an urgent message | 40,000 requests a second at the leading authority. Kept for mentions, which only the sender can read |
| Each node sends pushes | Every node would hold the subscriptions and need a way out to the Internet, and a phone would get a push a minute from each |
| A shard's leader names phones to the authority's hosts, a share to each | Chosen. The first two were not built |

A delivery pays for one addition to a queue. Twice a second, a thread of its own works out who is asleep, once for each conversation however many messages landed.
Every node takes a phone to the same host, which so keeps it to one push a minute with no shared state. None of this is stored, and at first [a failure could lose an ordinary push](bugs/bug-ordinary-push-dies-with-a-server.md).

A connection does not show that anyone is looking, so a device says when it is watching. It also marks an acknowledgement as quiet, since the relay cannot tell one from a message.
Mutes and absences change too often for the directory's log. They are the authority's notes, and nodes ask for changes each second.

## What it costs the relay

`brief-shift.json` at scale 0.05, light, on a shared machine: 2,000 messages a second. A patch that we did not keep counted two devices in five as closed phones, and had the authority answer as if it had pushed.

| Run | Phones | Relay's cores | Delivery p50 | p99 |
|---|---|---|---|---|
| 1 | About 3,000 | 2.63 | 28 ms | 73 ms |
| 2 | None | 2.51 | 31 ms | 79 ms |
| 3 | None | 2.54 | 35 ms | 118 ms |
| 4 | About 3,000 | 2.49 | 36 ms | 150 ms |

The leader's waking thread used 0.008 of a core in both runs with phones. The machine's noise is larger than any effect on p99, so these runs cannot rule out a small one. It was not timed at full size.

### With real pushes

Another patch that we did not keep gave each of 3,005 users one more device, which never connected. In one run each subscribed at the authority, which pushed over plain HTTP to a stand-in that answered after 50 ms.
The workload was the same, with a peak of 55 s and no rehearsal, and everything shared nine cores.

| Phones | Relay's cores | Delivery p50 | p99 | Generator late, p99 |
|---|---|---|---|---|
| 3,005 | 3.04 | 198 ms | 22 s | 15 s |
| None | 3.07 | 955 ms | 28 s | 17 s |

**These say nothing of p99**, because the generator fell behind from its cold start in both. Rehearse, or lower the rate.
They do show the pace: 3,005 pushes in the first ten seconds, none until a minute had nearly passed, and then 3,005 more, at up to 1,557 a second.

## 5,000 pushes a second

`RingerBenchmark` has one host push to 50,000 phones in each round, over TLS and HTTP/2, to a stand-in that allows 100 streams and answers after 50 ms. The machine was shared, and the cores include the stand-in's.

| Design | Pushes a second | p99 wait | Cores |
|---|---|---|---|
| One connection, 500 in flight | Stalled. Java's client fails what exceeds the limit on streams | | |
| 8 connections, 64 on each: the first round | 3,357 | 5.8 s | 8.3 |
| Its four later rounds | 4,764 to 5,008 | 50 to 959 ms | About 6.6 |
| And each phone's push encrypted once: the first round | 4,298 | 3.7 s | 8.9 |
| Its four later rounds | All 5,000 | 31 to 61 ms | 2.0, falling to 1.4 |
| Instead, a new key for each push, by Corretto's P-256: the first round, while Java warms up | All 5,000 | 2.5 s | 5.2 |
| Its four later rounds | All 5,000 | 28 to 36 ms | 1.6 to 1.7 |

Three quarters of the time was the P-256 of RFC 8291. We first sent each phone the same bytes again (`81045b92`), though the RFC expects a new key and salt for each message, and that helped only for 50,000 phones.
The library takes Java's default provider, so the authority now makes the native one its default. That is as cheap, and the cache is gone. The last two rows had nine cores to themselves.

## Topics

Ordinary pushes share a `Topic`, so a phone that was off gets one. Urgent ones now have none, because Google throttles pushes that may replace each other.
No real service could be reached, and we read theirs and the RFCs' rules only in excerpts.
