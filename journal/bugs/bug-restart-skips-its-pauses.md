# `cluster restart` did not wait for a cluster that was behind

**Seen.** [One roll](../faults-to-the-millisecond.md#a-rolling-restart) replaced three nodes in 22 s while deliveries took 41 s.

**Cause.** It paused only if the logs had grown by 50 commands a second during the step, which those of an overloaded cluster need not. And "settled" says only that every replica serves.

**Fix.** Before it stops any server, `Recovery` reads the nodes' metrics each second, until all keep up: at most a tenth of sends and of queued work took over 250 ms, nothing was turned away, and no send went unanswered for a second.
After a node, and with 100 connections or more, that must hold for 20 s on end. Connections are counted before the stop, and do not fall with overload. After 5 minutes it gives up, and leaves the rest running. `RestartWaitsIT` fails without the wait.

**That was not enough.** In [two starved rolls](../a-roll-at-a-tenth.md#on-a-starved-one) it made its pauses and went on, with tens of thousands of sends waiting on the devices. The nodes showed just two signs of it, and it now waits on both:
nine tenths of the connections must be back, and at most 0.2% of saved sends may come again. A calm peak had under 0.01%, and the collapse 0.2 to 4%. The test plays both signs, but no real collapse has been run since.

**Not chosen.** A flag in the cluster's status would serve real hosts too, but 0.4.0 cannot set it, and its roll is the dangerous one. Comparing the logs' growth with that before the roll would wait for ever when the load falls by itself.

**Left.** A node of 0.4.0 that answers for its metrics, yet finishes no work at all in a second, looks idle in that second.
