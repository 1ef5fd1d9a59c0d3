# Following one message

## The problem

At full size, 21 of a message's 34 ms inside the relay were in no histogram, and histograms cannot say which stage made one message late. Nothing could share a p99 out between the relay, the generator and the hosts.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| How are stamps joined? | Carry them in frames. Or keep them where they are made, and join afterwards | Join afterwards. Frames, devices and the rolling upgrade stay as they are |
| Under what key? | Conversation and index: two racers share one. Sender and seq: every attempt and repeat shares one, and the gateway would hash a certificate. Eight bytes of the signature | The signature. It lies at a fixed place, is random, and tells attempts apart. The price is that lost attempts are one opaque stage |
| A sample, or all? | A sample misses the one slow message, and on a quiet cluster nearly all | All in one ring, and a sample in another. The operator is told what each covers |
| Who finds the slowest? | Each node, by its own stamps. Or the command, from all of them | The command. No node sees a message that was late only on the way to a recipient's gateway |
| How is the limit measured? | Pings, added up. Or one datagram along the whole way | The whole way, so that one stalled host delays it once, as it would a message |

The first sample was 1 message in 64. Half of all deliveries are of wards, so the slowest 1% at full size would have been about six messages. It is now 1 in 16, and large runs keep only some recipients of each.
At full size the sample's p50 and p99 were 146 and 2,021 ms, against 142 and 1,802 for all. In a run of 6,000 messages its p99 was 474 against 1,213, so the report prints both.

## Wrong guesses

- The stamp for the witnesses was first an output of its own at the gate. A test that counts what the gate holds caught that, and it now rides on the first push.
- Lost races were first put down to the sender's machine. At full size that named idle generators for 61% of the tail. They now go to the shard's leader.
- The operator's list first dropped repeated pushes node by node. A push that was sent again through another gateway then made a quick message the slowest.
- Taking off the generator's waits did not rescue a run whose generators were saturated: p99 went from 58 s to 55, because their senders were late within races too. The wait of the frames that lead to each new attempt is now a stage of the generator's.
  With one starved generator thread, the last frame's wait alone moved 2% of the races' time to it, and the whole spell before the attempt 70%.
  The further races that a late sender loses are left in, since taking them off could hide the relay.

## The cost

**0.7% of the relay's processor time**, by a profile and not by runs with and without it. async-profiler 4.1 sampled three nodes for 50 s of the hospital's mix at about 1,400 messages and 38,000 deliveries a second, on a machine that was overloaded.
172 of 23,157 samples outside the compiler were in the trace's code, which includes serving `bench` its sample. That is about 0.4 µs a delivery, which at full size would be 0.9% of the relay's 27 cores.
A profile does not show what the rings' 14 MB cost other code in the processor's caches.

At full size `cluster slowest` took 10 s to read and join 24 nodes' full rings, after the load had ended.
