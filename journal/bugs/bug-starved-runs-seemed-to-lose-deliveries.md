# Starved runs ended with devices that "thought themselves up to date"

**Found by** the benchmark, on starved machines. It also left changes of members unfinished, and the lodging of removals with the witnesses was suspected.

**What was done.** The benchmark stops 30 s after its workload. A copy that waits for 300 ran these, once each, with three witnesses on a machine that others overloaded. All three ended by themselves.

| Run | The generator was late by | Ended at | Saved | Refused |
|---|---|---|---|---|
| `hot-churn.json`, on two cores | 24 s | 178 s | 2,317 | 1,458 |
| `incident.json` at 0.03, on three | 104 s | 255 s | 14,882 | 10,225 |
| `health-storm.json` at 0.002, with the leader's site cut off for 25 s | 2 s | 90 s | 16,381 | 0 |

Every saved message reached every device that was owed it, and every change of members was saved or refused. No witness dropped a feed for reading too slowly.
In the first two a commit waited at most 250 ms for the witnesses, and seconds in other queues, so the lodging is not what held the changes up.

**The likely cause.** The label goes to any device that is idle when the run stops, such as one whose push is still in a starved node's queue. Such a device claims nothing: only a read that catches up promises all that was saved.

**Not shown.** The runs with a million devices and with nodes of 0.4.0 were not repeated. Nothing was changed, so there is no test.

[Later runs](../large-runs-on-one-machine.md#devices-that-thought-themselves-up-to-date) bore the cause out: 9,119 deliveries that would have had the label all came.
