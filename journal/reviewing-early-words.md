# A review of early words, standing in and the witness's savings

A model that wrote none of this code read it against [the guarantees](../docs/guarantees.md) and the [rules for receipts](receipts-in-one-round.md), and then recorded a cluster under faults.

## What it found

| | Case | How it is known | State |
|---|---|---|---|
| 1 | A tail [shared a buffer that JRaft reuses](bugs/bug-tail-in-a-recycled-buffer.md), so a witness could keep the wrong bytes behind a receipt | A test | Fixed |
| 2 | A leader that alone was resumed heard of a later commit of its own term, and closed the shard though the others held it | A test | Fixed. It still closes the shard if only the word's tail is unknown to it |
| 3 | A leader that is told of a tail which one witness alone had needs all three to open its term. If that one dies first, the leader waits, hands over to nobody, and `cluster status` names no witness | `EarlyWordsTest`. It takes a crash, a restart and that death, all before the next opening. A leader that is not the shard's preferred one does hand over, which ends the wait | Open |
| 4 | A witness that alone holds a later promise, from a stand-in that gave up, gets no word until the term ends. So it keeps its last entries that long | Reasoned | Open |
| 5 | A stand-in's note names the last commit, and not the tail. If the other two replicas are later wiped, the silent one drops the tail's entries, and only devices can give them back | `StandInTest` | Open |
| 6 | A node's second stand-in, for another replica, replaces its first note. The files of the first, once set aside, may then offer a closed shard an entry that had no receipt | Reasoned | Open |

The first lay where no model looks. The rules were right, and the bytes were not.

It found no way to give an index out twice or to adopt a command twice. A witness can withhold an entry, and cannot write one.

## The witness

It found no broken promise. A device that leaves a fresh head to others cannot be kept silent, since it does so only while the witness holds a prefix of its chain.
The slowest case that it could build is a message that is withheld from all but its sender: 6 s to report, 5 s to the others' turn and 2.5 s of grace, so 13.5 s of the 15.
`AdversaryTest` passed on a fresh seed, and `AnyForkTest` on 400 seeds, of which 320 were new. The simulation passed on 36 fresh seeds.

## The record

Three stores, a gateway, three witnesses and about 40 devices ran on one busy machine, and every call and answer was written down. A checker that is no part of the project then asked for one chain, that what was saved stays, that a send lands once or is refused,
each device's order, fresh reads, no receipt from a minority, no false alarm, and that every send ends. It caught each of 29 doctored copies of the first record.

| Run | Faults | Sends saved | Openings that adopted | Broken |
|---|---|---|---|---|
| Before standing in | Leaders killed, paused, cut off and given old disks. Witnesses killed, emptied and given old disks. All stores killed while the leader's entries were at the witnesses alone. At last every node's disk went back 6 s, which closed both shards | 14,295 | 4 | None |
| With standing in | The same kill, with the leader staying down, with a witness emptied, and with all witnesses killed. An old disk beside a dead or paused leader. 25 s of random faults | 18,987 | 3 | None, and no shard closed |

A killed process loses no unsynced write, and no memory was resumed, so neither was tested here. Nor was a rise of the level under load.
The leader that stayed down was set aside and refilled each time that it came back, probably because snapshots were taken every 2 MB.

Both runs showed [corrections that stall](bugs/bug-corrections-stall-in-a-busy-ward.md).

## Tests that ask less than they did

| Test | What went | Why that stands |
|---|---|---|
| `TurnstileTest` | What gathered during an election left at once, and two gateways' sends reached the new leader in one exact order | It now waits a round trip for credit. The order within each gateway was no longer asked, and is again |
| `SlowNodesTest` | A name lasted a while, a noisy cluster had no outlier, and slowness that moves with the work soon moved nothing | The judge has no memory now. For leaders `HandoverRuleTest` asks the last. For gateways only the parts are tested |
| `SlowNodeTest` | A line in the slow node's log | The device's move is still asked |
| `PanelTest`, `ReachTest`, `WitnessedPositionsTest` | Followers that lodge | They no longer do |
| `AuthorityCommandsTest`, `ListSlipsTest` | A new name or login stopped a `sync` until it was confirmed | The person is now kept through the change |
