# Everyday acts in an old store

## The question

Erasing, revoking and refilling had each [cost as much as the store](erasing-in-proportion.md). Which act is next?

## The store

Four runs of `bench --history-changes 50` left 20.9 million entries in 88,000 conversations, on one node and one witness, with heaps of 512 MB. The texts had 10 to 60 bytes.
Then came 1,000 files of 1 MB and 2,000 leavers, and the node's shard held 8.5 GB. Three replicas would not have fitted the disk.
A real device joined a ward of 60, with 200,000 messages and 1,000 swaps of members, and about 50 other conversations. The fresh store had the same people, and 200 messages in that ward.

The servers' files were dropped from the page cache before each command, and every 2 s in the main job. Their memory was not otherwise limited.
An import writes each conversation's entries together, so old history lay closer than it would after years. The machine was overloaded, so compare processor time. Each figure is from one run, unless it has several.

## What does not grow

| | Fresh | Old |
|---|---|---|
| Delivery p99 at 500 messages a second, in turns | 68, 153 (the generator was late) and 55 ms | 93, 58 and 57 ms |
| The relay's cores in those runs | 0.88, 0.72 and 0.66 | 0.94, 0.72 and 0.62 |
| `send`, in seconds of processor time | 1.9 | 2.0 |
| `read --last 20`, `status` | 2.8, 2.9 | 3.5, 3.5 |
| `add`, `remove`, `send --file`, `save` | 2.0 to 2.3 | 2.1 to 3.1 |
| `cluster status`, `authority list` | 2.8, 2.6 | 2.6, 3.1 |
| The page's list, and its last 50 messages, in seconds from `chainmail app`'s link | 1.4 and 0.5 | 1.2 and 0.3 |
| A node's restart, until settled | 8 s | 12 s, reading 1 GB, about the size of its Raft log |
| Revoking a phone | | The node wrote 2 MB in 25 s |

The page was timed by its calls, with nothing drawn. The main job's conversations were new, so it shows the cost of the store around them.

## What grows

All of it is on the device, and goes with the length of one conversation. Any later message may correct an earlier one, and only decrypting it can tell.

| Seconds | Fresh | Old |
|---|---|---|
| `erase` of the first 100 messages | 2.3 | 20 to 26, or still pending at the end of its wait. **Now 6.3 and 6.9** |
| A reply to message 7 | 1.7 | 9, and 15 if the rest must be fetched |
| The page, opened halfway back | 0.1 | 7, with the fetch |
| A new phone's first `read` | 2.7 | 4.7. It looks back 10,000 entries, and no more |
| `export`, `audit`, a transcript | 1.6, 2.2, 2.7 | 4, 24 and 22, for all 200,000 |

**Erasing was mostly waiting.** The device reads 4,096 entries in a step, to see that no correction depends on what will go. The outbox then looked again only after half a second, as it does for a send that awaits another part.
At 8,000 entries a second, a ward of a million would outlast the command's wait each time, and each command starts again. It now reads on in the next step. The command still reads the ward once more by itself.

**A reply to an old message is left.** It reads all that came since, at about 35 µs each, to see whether a correction has changed the patient. It does so in one step, so that device does nothing else meanwhile.

| Option | Why not yet |
|---|---|
| An index of the entries that bear on earlier ones | The right one: it would serve the page and `erase` too. But it must follow keys that come late, fetches of older entries, erasures and restores, and a miss would show a corrected dose as standing |
| Reading only the author's entries | It serves only replies, and the store cannot find them without reading each row |

## Not tried

A store larger than the machine's memory, the HTTP API, a browser's own store, and the main job beside erasures and backups. A copy by `cluster backup` took 16 s.
With every device online, `bench --history-changes` seats former members who have no key, and one of them never became ready. Leave more users offline than a ward has members.
