# A check that ends, and a refill that follows the link

## The daily check

Two checks ran side by side. One read the snapshot at 8 MiB a second, or 0.7 TB a day. The other read the live store at 0.15 TB a day. Both began again at every start, and neither told anyone how far it had come.

The second is gone. The snapshot's files are hard links to the store's, and each new file is checked by its own checksums when the next snapshot is taken, which is about hourly.
All that it added was for files whose manifest an early release wrote without that check. So a replica's first pass checks contents as well.

What is left goes by the files' names, stores the last one after each step, and takes 18 hours at most. Files that appear behind it have just been checked. A start still begins a pass if none is under way.
Keeping both, each with a cursor, would have read every byte twice a day.

## Refilling

A replica fetched 512 KiB at a time, at 64 MiB a second at most, and left the link idle while it synced and checked each file. That came to about 50 MB a second: 32 s for 1.2 GB and 108 s for 5.4 GB.

| Option | Why not |
|---|---|
| A higher fixed rate | Right for no link but one |
| A setting | The operator would have to know what chat can bear |
| A connection of its own | It would keep chat out of one queue, but not out of the disk's or the network's |
| **A window that shrinks when chunks wait** | Chosen |

Eight threads each take a file. The window allows one to eight chunks in flight, and shrinks once they take 2 ms longer than the quickest did. At one, it rests for half of each late chunk's time.
Syncs go one at a time, with a rest of half their length. In a model of six links, from 100 Mbit to 10 Gbit a second and up to 20 ms long, it keeps each over half busy.
A first version shrank as slowly as it grew, and queued 3.1 ms on the longest.

The replica still reads everything once more at the end, to check each record. That takes the whole snapshot, so it cannot overlap.

## Measured

One run, over loopback, on a busy machine: a snapshot of about 1.2 GB was fetched and checked in 6.5 s, or 190 MB a second. `dd` with a sync for each 8 MB gave 223 and 598 MB a second on that disk, minutes later.
Chat's p99 was 46 ms before, and 49 ms over the 34 s from the node's stop until the cluster had settled. No run has had a real network, or a store larger than memory.
