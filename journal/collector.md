# The nodes' collector

Nodes ran on generational Shenandoah, for its pauses of under a millisecond
([shift-change.md](shift-change.md#the-collector)). While the whole hospital was being loaded, one store of six
stopped with `ArrayStoreException: [Ljdk.internal.vm.FillerElement;`, in plain Java code of the Raft library's
object pool. A filler is what the collector writes over dead memory, so a live reference pointed at something
that had been freed. The node halted, as it should. But the next such reference need not throw, and could put
wrong bytes in a log.

It happened once, on Temurin 25.0.3, and was not reproduced, so the cause is not proved. Two things point at the
generational mode: it is new in Java 25, and
[an open report](https://github.com/adoptium/adoptium-support/issues/1386) describes rare crashes under it.

One run each of a shortened shift change at a quarter of the hospital, with `--light`, on the same 3 stores and
5 gateways, at commit `7024119`:

| Collector | Pauses | Delivery p99 / p99.9 | Relay cores | |
|---|---|---|---|---|
| Generational Shenandoah | Under 1 ms | 78 / 159 ms | 6.57 | Suspect |
| **Shenandoah** | Under 1 ms | 79 / 138 ms | 6.56 | Chosen |
| G1, aiming at 10 ms | 6 to 32 ms | 77 / 126 ms | 6.17 | |

Generations bought nothing: a node's live heap is small, and a cycle came every 10 s either way. G1 was as quick
here and 6% cheaper, which one run cannot tell from the hosts' noise. It lost because a leader is suspected after
100 ms of silence, and a store with full caches under a surge is where its pauses would grow. That was not measured.

The generator keeps generations. Its heap is large, and a fault there can only spoil a run.
