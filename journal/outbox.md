# The outbox

A send must land once or be refused, in order, through crashes, second processes and folders restored from
a copy.

## A run lives in memory

The first design stored each sealed run, and let a seq that had left the device carry only that send or a
void. That rule can wedge an honest sender:

1. Ann's message leaves with seq 5.
2. Ben leaves the conversation, which closes every epoch, and he cannot open the next.
3. Ann must post an epoch before her message. Its seq has to be 5.

She would have to void a message that nobody cancelled. The rule is also stronger than safety needs. Every
run starts at the device's next seq, and each later entry is signed after the one before it. So all the
runs ever sealed on one verified state compete for one seq, and one lands at most. It is enough to seal only
what the verified chain lacks, and to know one's own sends on the chain.

The store therefore keeps one flag for a send, *exposed*, written before its first signature leaves. A lone
send costs one sync. A void is needed only to refuse an exposed send, and a strict send that has lost its
position needs none. That matters, since the void would have taken the position of the next strict try.

Recognising a send needs its id. Inside the ciphertext, a relay could withhold a wrap from a restored device
and make it send twice. So the id is in the clear. It tells the relay only that two seals are one send.

## Restored folders

A copy does not know what the original went on to do, so its flags cannot be believed. Any send that this
process did not queue counts as exposed, and is refused only behind a void. And if the chain shows an entry of
this device that the store does not expect, the sends queued ahead of it are refused as superseded. Otherwise a
"give" that was cancelled on the original would land after the "stop" that followed it.

That left one case. A send that had never left was cancelled with no trace, and a copy then sent it.

| Option | |
|---|---|
| Refuse every send that an earlier process queued | Breaks "it goes on after a restart", and each `send` that ends as pending |
| Hold a cancellation as pending until its void lands | Offline, "cancel" would never finish. And the copy could still go online first |
| **Tell a copy by its files** | Chosen. The store records its inode number and the change time of an empty file beside it, which no copying tool can set. A false alarm costs a refusal, which the user sees |
| **Refuse at once, and post a void later as a trace** | Chosen too, for rollbacks below the file system. The trace goes behind a strict send, whose position it would take |

One execution is beyond any design. The device queues a send, offline, and its disk is snapshotted. In one run
the power then fails, and the device must send when it restarts. In the other the user cancels, and the disk is
rolled back. The two devices hold the same bits and the network has seen the same, so they act alike. It takes
a counter that cannot be rolled back, such as a TPM's, and the send's expiry bounds it. Overwriting `device.db`
alone, in place, is the same case, and so is a copy made by 0.1.0. A founding cannot be voided, so a copy's
founding lands, without the messages behind it.

## Two processes on one folder

`send` beside a running `app` is normal use.

| Option | |
|---|---|
| A lock, and an error for the second | Fails the normal use |
| The first serves the others over a socket | The whole API written twice, and a hand-over when the first exits |
| A lease on each conversation's outbox | Needs the stored run, and recovery from dead holders |
| **Every step is a transaction, and the engine caches nothing** | Chosen |

Each process has its own connection. Whichever gets a delivery first stores it and settles the sends, and the
other finds that done. If both seal a run, the argument above applies. A process drives another's sends only
once they have not moved for a second, to save signatures. The same structure gave the load generator what it
needed, since a conversation with nothing under way has no object in the engine at all.

`CrashTest` fails the store before and after each commit of a send in turn.

## Overload

Each run first repeated on its own timer, with its own backoff. At four times what the cluster could carry,
the `dense` workload fell to 417 saves a second. A device there is in a thousand conversations, so the repeats
grew with the backlog, and late timers on the devices passed for dead nodes and started handshakes. Runs are
now paced by shard: the gap doubles on trouble, and shrinks by a fifth with each run that lands. A device whose
own timer fires late gives the node that much more time.

## Telling a dead node from a slow link

A send must be saved within 1.5 s of a freeze, while Wi-Fi stalls for 300 ms and some links are 400 ms long.
Dropping a silent connection forces a choice between slow failover and storms. So the device dials the next
node and keeps the old one: if the fault is in its own link, both stall, and the old one answers first. Sends
were saved 0.69 to 0.92 s after a freeze and 0.05 to 0.14 s after a kill (8 trials, loopback, load average 30
to 37).

At first any frame counted as a sign of life. In benchmarks a few devices then went over 20 s with every send
unanswered, while pushes kept arriving: their connections worked one way only. After two timeouts, pushes no
longer count.

## A send that never left

About 3 sends in 1.8 million stayed pending on healthy devices until they expired. We suspected the pacer, the
link emulator and the relay in turn. A dump of each stuck outbox settled it: nothing had been sealed, and nothing
stood in the way. When a shard became synced, the engine woke its conversations by streaming over a `HashMap` and
calling `computeIfAbsent` for each key. That method resizes a full table even when the key is present, and the
stream then skips the rest with no exception. It took exactly 13 (or 25, or 49) active conversations.
