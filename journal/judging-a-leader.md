# When a leader gives way

## The problem

At full size the lead moved when it should not, and stayed when it should have moved.

- **One gateway stalled for 2.5 s, and three of four leaders handed over and back.** The stores gave up their links to it up to 1.3 s apart, and a leader that reached one node fewer than its follower counted as worse.
- **A leader whose host took half of its time kept its shard,** in [both traced runs](where-the-time-goes.md), while sends stood for seconds. [On one machine](hard-cases-on-one-machine.md) two slow stores show the same.

There were two causes for the second. A leader moved only once the meta group's leader had named it *the* slowest store, four times slower than the next, so a second slow store hid the first.
And the delay was that of a third of the probes. If a host takes 38% of the time in pauses of 20 ms, that is about 3 ms (computed), and four pauses of 25 ms seldom come in a row.

## Being cut off

| Option | Verdict |
|---|---|
| Wait longer before trusting a difference | Any length is a guess, and a leader that is really cut off waits as long |
| Never move for gateways | With three nodes that do both jobs, one broken link would strand a third of the devices' first choice |
| **Count only gateways that the other replica still hears, and need a third of them** | Chosen. A replica suspects a silent node after about 100 ms, long before any link is given up |

## Being slow

A handover now costs [no replay](streams-and-marks.md), so it needs no judge. The leader compares itself with each replica that keeps up, and goes to the quickest.

The name had also been the brake against slowness that moves with the load. `Restlessness` is the brake now. It counts changes of term, which every replica sees.
In a test where whoever leads is grossly slow, the lead moves fewer than 8 times in the first minute, and fewer than 4 times a minute later on.

| What a pause counts for | Verdict |
|---|---|
| Four in a row, as before | Misses random pauses |
| The share of time lost | A host that takes 20% in slices of 1 ms harms nobody |
| A high percentile of a timer's lateness | Needs 2 s of samples before it can forgive one pause |
| **The square of its length, fading over a second** | Chosen. It is in proportion to the mean wait of a message. In a seeded test a loss of 38% counts as slow over 95% of the time, 20% over half, and 2% under a tenth |

## What it gained

[At full size](where-the-time-goes-with-streams.md), a store that lost 57% of its time gave up its shard in the first second, where the old rule left it there for 49. A stalled gateway moved no leader.

**On one machine with light shards it gained nothing that the runs can show.** This is 0.12 of `short-shift.json` on 6 stores, 4 shards and 6 gateways, with two servers losing 38% and 20% of their time and one stalling every 10 s.
0.6.0 and `ef58c49a` took turns on a quiet machine. The latter also has streams and marks, the trace and a generator that stalls less, and none of these was timed apart. Times are in ms.

| Seed | p99: 0.6.0 | New | Worst second: 0.6.0 | New | Median second: 0.6.0 | New | Changes of leader: 0.6.0 | New | Relay cores: 0.6.0 | New |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Spoiled by its host | 171 | | 1,246 | | 83 | | 6 | | 8.8 |
| 2 | 128 | 153 | 931 | 952 | 72 | 70 | 3 | 8 | 7.9 | 8.5 |
| 3 | 332 | 331 | 924 | 1,215 | 107 | 67 | 0 | 1 | 8.6 | 8.7 |

With seed 3, 0.6.0's ten seconds of about 250 are gone. But the worst seconds are no better, and two are worse. They are about as long as it takes to give up a link, so the guess is that a lightly loaded gateway's stall is noticed only then. That was not traced.

## What is left

- A store that is short of processor time, with no long pauses and no stolen time, shows it only in its queues. The age of its oldest unapplied command should be in its delay.
- Gateways and coming back have [their own page](relieving-gateways.md).

## Two verdicts that changed

0.6.0 called neither of these slow: a stop of 60 ms after each 300 ms, and one of 20 ms after each 10 ms. Both are now gross,
so the shard is handed over if another replica does better. Each delays far more than 1% of the messages. The cost is more
changes of leader on a busy host: 8 against 3, and 1 against 0, in the two sound pairs of runs on one machine. `StoppagesTest` pins both.

## Time that is stolen in short slices

In a later run at full size a leader's host took 53% of its time. Its sequencer, commit and applying took 137 ms against 29 at the median, and it kept its shard for 45 s. Bare round trips to it had a median of only 9.5 ms.
It was handed the shard back as soon as the load ended. So the kernel's own count of stolen time is now part of the comparison, as 180 ms × s² / (1 − s) for a share s. That is fitted to this one case, and its shape is a guess.
Only the difference between two hosts counts, or a busy host under all nodes would hide a slow disk.

A replica's mean delay over about 15 s, with that included, now decides the order of campaigns in an election, and whether the lead goes back to it.
