# Removals in a busy ward

`ward-churn.json` replaces three of 350 members a second while 60 messages a second and two races go on. In the first
release, senders on mobile links had a p99 of 33 s, and in longer runs their sends expired. A removal carried the next
epoch and its 875 wraps, 135 KB. Every lost race sent them again, and every rival removal made them worthless, since
they included the person whom the rival removed.

The removal now lands alone, and the epoch follows while the ward is silent and has no races to lose. That leaves a
gap in which nobody can send, and each sender then needs a round trip for the key. At three closings a second the
gaps leave a slow link no window. So removals must be gathered, and the question was who gathers them.

Each row is three runs on an idle 32-core machine, of `bench workloads/ward-churn.json --no-rehearsal`. Figures are
the range of the runs, in ms. The first two alternated, as did the next two.

| | Saved p99: wired | Wi-Fi | Mobile | Slowest race | Slowest change |
|---|---|---|---|---|---|
| The leader holds a removal for those whom it would void (`b0b5499`) | 460 to 646 | 642 to 852 | 1,082 to 1,300 | 741 to 975 | 1,024 to 1,204 |
| The remover waits until the epoch is 500 ms old | 598 to 715 | 688 to 930 | 870 to 1,065 | 849 to 1,226 | 1,202 to 1,402 |
| The same again | 598 to 792 | 781 to 904 | 1,059 to 1,627 | 589 to 1,295 | 1,247 to 1,754 |
| And a removal that missed the closing waits for the next | 576 to 665 | 713 to 726 | 962 to 1,061 | 727 to 1,068 | 1,065 to 1,259 |

The second and third rows are the same code, so the difference between leader and device is within the noise. The
device's rule won on size: it is 15 lines, needs nothing of the relay, and writes fewer wraps (20 to 26 KB a message
on disk against 35 to 87).

A wrong guess: we let the last remover open the epoch, so that exactly one would. But removers go at the same
moment, so the last to land is the one on the slowest link, every time. Now all of them race, and the losers drop
their runs.

That had a cost which we saw only later. A loser's epoch is valid, so the leader gave it a firm place, with time to send its wraps again. The
device had dropped it and never answered, so the ward stood still for about 200 ms and then signed again. Such a run now gets a loose place. Side by side, one run
each with `--light`, the median delivery went from 147 to 113 ms, mobile senders' p99 from 1,101 to 948, and signatures from 2.8 to 2.5 a message.

Not built: sending the wraps ahead of a removal, which hides the gap only until the first rival; and a key tree, which
makes a removal logarithmic but needs the state that `epoch-keys.md` turned MLS down for.
