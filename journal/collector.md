# The nodes' collector

Nodes ran on generational Shenandoah, for its pauses of under a millisecond
([shift-change.md](shift-change.md#the-collector)). While the whole hospital was being loaded, one store of six
stopped with `ArrayStoreException: [Ljdk.internal.vm.FillerElement;`, in plain Java code of the Raft library's
object pool. A filler is what the collector writes over dead memory, so a live reference pointed at something
that had been freed. The node halted, as it should. But the next such reference need not throw, and could put
wrong bytes in a log.

That was on Temurin 25.0.3. Two things pointed at the generational mode: it is new in Java 25, and
[an open report](https://github.com/adoptium/adoptium-support/issues/1386) describes rare crashes under it. Later that day a
generator of version 0.1.0, which shares no Raft code with a store, died of a segmentation fault in that mode's marking.

One run each of a shortened shift change at a quarter of the hospital, with `--light`, on the same 3 stores and
5 gateways, at commit `7024119`:

| Collector | Pauses | Delivery p99 / p99.9 | Relay cores | |
|---|---|---|---|---|
| Generational Shenandoah | Under 1 ms | 78 / 159 ms | 6.57 | Suspect |
| **Shenandoah** | Under 1 ms | 79 / 138 ms | 6.56 | Chosen |
| G1, aiming at 10 ms | 6 to 32 ms | 77 / 126 ms | 6.17 | |

Generations bought nothing there: a node's live heap was small, and a cycle came every 10 s either way. G1 was as quick
here and 6% cheaper, which one run cannot tell from the hosts' noise. It lost because a leader is suspected after
100 ms of silence, and a store with full caches under a surge is where its pauses would grow. That was not measured.

The guess that this would hold at full size was wrong. The stores' cache had grown meanwhile, and with 3 GiB of heap a store
that took over a second shard collected without a break, on 0.8 of a core. p99 was 0.3 to 1.4 s for much of that half minute.
With 6 GiB the same case takes a cycle every few seconds. The service units give a node half its host's memory, so only
test clusters, which stop at 3 GiB, needed telling.

## The generator's collector

The generator keeps generations, since a fault there can only spoil a run. We took them away once (`db7ba9d7`), on two pairs of runs with 4,500
devices on one 6-core machine: the collector took 0.22 and 0.21 cores without generations against 0.14 and 0.09, and the whole worker 3.0 and 3.2
against 3.3 and 3.4.

That trial was of a small hospital. At full size each worker also holds every certificate and its part of three million conversations. On a slow
host a cycle then took about 5 s of every 7, and two workers of 40 fell minutes behind. That cost a whole run, and generations came back.
