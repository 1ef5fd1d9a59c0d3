# The last check of 0.7.0

A model that wrote none of the product recorded what clients sent and were told while servers failed, and checked the records against the promises.
No record shows a message that was lost, moved or doubled. It found two stalls in the new interfaces, and both were fixed before the release.

## The promises

| From | Checked |
|---|---|
| The mission | A saved message keeps its index. Views are one chain that only extends. A send lands once or is refused. A minority saves nothing |
| [Guarantees](../docs/guarantees.md): faults | Old and empty disks lose nothing. No fault raises a false alarm. Every send ends. Growing, draining, a rollback and a restore keep one order. A roll from 0.6.0 loses nothing |
| Guarantees: sending | One outcome for an id, a true reason for a refusal, each device's order, fresh reads, unaltered text, crossed marks, strict sends, corrections, withdrawals, acknowledgements and files |
| Guarantees: secrecy and records | Removed members and revoked devices read and write nothing new. A removal brings a new key. The keeper, holds and erasure |
| [`pipe`](../docs/bots.md) and [HTTP](../docs/http.md) | A key posts once through any crash, and refuses another body. An error did nothing. Lines keep their order. A position resumes with no gap or repeat. Webhooks are signed, in order, and skip nothing |
| [Alerts](../docs/alerts.md) | The first take in the ward's order wins. Two people are never told that it is theirs at once, and nobody before it is saved. The sender of an untaken one is told to phone. Below level 4 they are refused |

## The method

Three stores, three gateways, three witnesses and three authority hosts ran in three zones, each in its own network namespace. About 40 devices used the Java library.
Two bots used `serve` and two used `pipe`, raced for alerts, and were killed every 20 to 70 s. At the end a new device, and one that had been off throughout, read everything.

Servers, zones and devices were killed, paused, slowed, cut off in one or both directions, and given old or empty disks, up to three at once.
Each server had an ext4 file system of its own. A power cut shut that down with no flush, so unsynced writes were really lost. Power cuts of all twelve left one server or a zone down, and some mixed in old disks.

The machine was shared, with up to nine runnable threads a core, and the recorded programs ran without the optimising compiler. So trust the outcomes more than the seconds.

## The records

| Commit | Run | Faults | Messages: library, bots | Deliveries to the library | Broken promises |
|---|---|---|---|---|---|
| d8d7b7a2d | Power cuts | 8 | 9,880, 2,367 | 175,247 | The webhook's stall |
| d8d7b7a2d | Mixed faults, and a grow | 60 | 28,897, 4,412 | 522,700 | The takes' stall |
| d8d7b7a2d | A drain, a rollback and a restore | 14 | 7,234, none | 125,737 | None |
| d8d7b7a2d | The roll | 26 | 13,234, 1,766 | 244,779 | None |
| 7172a91b8 | The roll, with power cuts while releases were mixed | 33 | 16,439, 1,836 | 313,926 | None |
| 7172a91b8 | Mixed faults, and a grow | 35 | 18,582, 2,621 | 349,176 | None, but one webhook could not be judged |
| **4965f1b2e** | Mixed faults, and a grow | 38 | 26,211, 4,841 | 420,205 | None |
| **4965f1b2e** | The roll, with the rise amid faults | 44 | 25,029, 3,515 | 463,100 | None |

The release was not itself recorded. Its code differs from 4965f1b2e in two ways. It drops a 20 s hold on a slow leader's handover, which the first two commits lacked too. And it has [a fix for notices](bugs/bug-a-read-mark-replaced-an-acknowledgement.md), which these records do not use.

**The roll** began on the real 0.6.0 (1bbeab34), servers and clients alike, and followed [the manual](../docs/upgrading.md). Each restart counts as a fault. Some servers went back to 0.6.0 and forward again.
Devices' folders were opened by the new build before the rise, after being shut out by it, or only at the end.

**The two stalls.**

- A webhook's receiver that closed its connection 10 ms after each answer got 11 of 200 events in 45 s, since the pause grew although each round delivered something. Fixed in 7172a91b8.
- Sixty takes of alerts that lay behind 40 files kept a device busy for minutes, and a plain send waited 78 s. Each file made it read up to 1,024 earlier entries, for each answer. Fixed in 4965f1b2e.
  In the record that showed it, the jammed bot was still at work during the final reading, so two alerts' last answers were out of date.

**Not explained.** In the most starved runs, the last two among them, busy devices took up to 140 s over sends for minutes on end, and many sends expired. Between outages a quiet device's were mostly saved within a second.
Devices of 0.6.0 did the same during the last roll. In the first roll, on a calmer machine, no restart of a server held a send for over 2.2 s.
Each process ran 13 devices with hundreds of unanswered urgent messages. In another run's profile, a quarter of their time was in `OpenCalls.due`.

## How long saves stopped

Three of each server, and two senders. These are the seconds until both had a message saved, from when the returning servers listened, which took 5 to 20 s after a power cut. Each case ran once.

| Case | adaaef7c0, with the release's defaults | d8d7b7a2d, where witnesses stood in |
|---|---|---|
| A power cut, and all return | 0.9 | 4.0 |
| A power cut, and the leader stays down | Waits. 21.5 after `vouch` | 4.9 |
| A power cut, and a follower stays down | Waits. 6.5 after `vouch` | 4.5 |
| A power cut, and a witness stays down | Waits. 4.3 after `vouch` | Waits. 8.5 after `vouch` |
| A power cut, and an authority host stays down | 4.6. The authority waits for `vouch` | The same |
| A power cut, and a zone stays down | Waits. 12.7 after `vouch` | The same |
| The leader dies, and another node restarts 3 s later | Waits. 21.3 after `vouch` | 4.0 |
| A follower dies, and the leader restarts 3 s later | Waits. 7.6 after `vouch` | 3.4 |
| A witness is dead, and connections to the others are reset for 1.5 s | 0.2, and 1.9 in all | 0.2, and 1.8 in all |
| A witness is dead, and one stalls while the third restarts | 0.2, and 8.1 in all | 0.1, and 5.8 in all |
| A witness is dead, and a shard is added | No pause over 0.8. It has a leader in 7.6 | No pause over 0.7. It has a leader in 6.0 |

"Waits" was watched for 20 or 30 s, and is what the manual says. So by default the aim of saving within 10 s with any one server missing, and no operator, is not met. Why `vouch` took 21 s whenever the leader was the missing one was not looked into.

`cluster status --settled` exited with 4 whenever a server was down. All 13,052 saved messages were found afterwards.

## Earlier releases' data

These passed on d8d7b7a2d, with none skipped.

| Release | Tests |
|---|---|
| 0.1.0 | `FormatsTest`, `UpgradeIT`, `ConversationStoreTest` |
| 0.2.0 | `UpgradeIT` |
| 0.3.0 | `UpgradeIT`, `BrowserUpgradeTest` |
| 0.4.0 | `UpgradeFrom040IT` |
| 0.5.0, 0.6.0 | `UpgradeFrom0…IT`, `WorkingSince0…IT`, `BrowserUpgradeTest` |

So did `ChainStoreTest` and `ConversionTest`, for the stores' earlier formats. No browser's store of 0.4.0 is recorded.

## What the checker was seen to catch

It caught 32 of 32 doctored records of the library, and 27 of 27 of the bots, each by the intended rule. At first it missed a message that was falsely marked as disowned, if its device was revoked later. A rule was added for that.

Some rules called documented behaviour a fault. Each was replaced by one that allows only the documented case:

| Seen | Now allowed only if |
|---|---|
| A body that is `not_supplied` | It was erased by an order that came while the reader was out of the ward |
| A message that one reader was given as disowned, and that stood in the end. The power was cut 0.4 s after the revocation | The reader got it after the revocation was asked for. This narrows the new rule above |
| The warning `messages_missing`, in a long outage | The bot did lack a message that was about 15 s old or more |
| A line of `pipe` that landed after later ones | It had got an error, and was repeated after them |
| Errors with no `cause`, and warnings with no `kind` | They come from 0.6.0, and their text is the expected one |

The harness had faults of its own. It did not sync an old disk that it had put back, so the next power cut damaged that. The node set the replica aside, and `cluster vouch` rightly left that shard waiting. That run was ended, and its seed repeated.
In two runs, a power cut of devices also closed the harness's webhook receiver, so that webhook could not be judged.

## Not tried

- Lying servers or members, signatures, and whether a key opens what it should not.
- Browsers, pushes, on-call roles, an alert's role or `call_off`, HL7, SCIM, suspension, S3 and Kubernetes.
- Wrong clocks, resumed memory, full disks, torn writes, and devices that lose unsynced writes.
- Bots across a restore, more than one machine, and a hospital's load: these runs saved about 50 messages a second.
- `silent_replica = "witnesses"` as a setting. Standing in was checked only on the first two commits, where it was the default.
