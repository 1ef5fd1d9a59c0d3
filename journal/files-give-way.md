# Files give way to messages

## Problem

With 200 photos a second beside a tenth of the hospital on 18 cores, [text collapsed](files-in-a-bucket.md#beside-a-tenth-of-the-hospital). We repeated that run and read the processes' processor time. Text's p99 was 25 s, and 0.6 cores were idle.
The generator took 7.9 cores, the nodes 5.6 and the witness 1.3. Once text had ended, SeaweedFS took 3 and the photos' senders 2.3. So the cores ran out, and the host took 8% of them besides.
No leader changed, and the shard's longest stall was 103 ms. Text waited at the gateways' turnstiles.

The code showed two faults of the product's own:

- Chunks for a bucket went past the turnstiles. In a shortage, text was held back and files were not.
- A chunk that was turned away came back, with all its 256 KiB, after 0.2 to 3 s. So that work grew with the backlog.

## Options

| Option | |
|---|---|
| Put chunks through a turnstile | They would share with text as equals. Not built |
| Few threads for the bucket's calls | That also limits a bucket that is merely far away. Not built |
| A device sends one chunk at a time over all its files | It would help this benchmark, whose 200 devices each send a photo a second, and not a real crowd. Not built |
| **Start chunks as far apart as messages are delayed, up to 30 ms** | Chosen: `FilePace`. It uses the loop's existing measures of delay. Those that would wait over 1.5 s are each given a time to come back |

The price is that a lasting overload now fails files, after the device's 30 s. Before, they were all saved in the end, and text waited.

## Measured

`PHOTO_CPUS=22-31 taskset -c 0-21 lab/bucket-benchmark N backup files`, in turn, on an idle AMD EPYC of 32 cores. SeaweedFS's data was in memory.
The script now runs `short-shift.json`, and its senders no longer keep what they sent, which was 13 GB of one heap.

| Photos a second | Text's p50 | p99 | Generator late, p99 | Relay's cores | Stores, MiB | A photo's median | A chunk's wait for its turn, p99 |
|---|---|---|---|---|---|---|---|
| 0 | 28.2 ms | 51.7 | 2.3 | 3.61 | 804, 806, 809 | | |
| 200 | 33.5 | 93.8 | 13.1 | 6.60 | 856, 859, 865 | 29 s, and 501 failed | Up to 2.5 s |
| 0 | 29.0 | 53.9 | 2.7 | 3.97 | 802, 807, 807 | | |
| 200 | 29.5 | 71.7 | 7.8 | 7.02 | 857, 860, 865 | 19 s | Up to 2.5 s |
| 0 | 28.1 | 49.9 | 2.0 | 3.61 | 803, 808, 812 | | |
| 200 | 28.8 | 56.0 | 4.0 | 6.77 | 855, 863, 863 | 15 s | Up to 100 ms |

**The target of a tenth is missed, by p99s that are 81%, 33% and 12% higher.** `bench` called the first run with photos spoiled, as its host took 8% of the time, and warned of a late generator in all three. No saved message was lost.
The 15,000 photos were offered in 75 s and took about 100 s or more, so the nodes carried about 150 a second at best, on average.

**The pace's own gain is not measured.** These runs had more and faster cores than the collapse, and none was made without the pace.

## Left to do

- Run with and without the pace on too few cores.
- Find why photos fell behind in the last run, where they hardly waited for a turn. The senders and SeaweedFS were not profiled.
- Photos cost the nodes 3 cores, or about 5 ms for a chunk. In a profile of photos alone, the threads that call the bucket took twice the time of the gateway's loops. The SDK writes a body in small pieces.
