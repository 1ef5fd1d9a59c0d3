# An independent check of 0.5.0

**Problem.** The product's own checkers were written with it. So a model that wrote none of it listed the promises of the brief and the manual, recorded real clients through faults, and judged the record with a program of its own.

## The runs

One machine ran three stores, three gateways, three witnesses and three authority hosts, in three zones. Seven `pipe` devices made about eight requests a second in four wards.
Those included corrections, withdrawals, patients' tags, urgent messages, team calls, files, strict sends and repeats. During the faults a member was removed and added again, and devices were revoked and killed.

- **Faults.** A leading store, a gateway, a witness, the leading authority host, two stores and a whole site were each killed, and each frozen. Two witnesses, the whole authority and then every server were killed. A store and a witness lost their disks. Last, all stores were restored from the continuous backup, which was in a folder.
- **Upgrade.** From 0.4.0, a witness, a store and a gateway went forward and back. Then came `cluster restart`, the devices, the level, three authority hosts, and a site killed and frozen. From the second run on, the authority's key was replaced too, and from the third a device was frozen meanwhile. In the first, the lost site kept its witness.

| Commit | Sends: faults, upgrade | Broken |
|---|---|---|
| `ad22f749` | 4,714 and 7,306 | A stale `list`, and a patient shown again after a withdrawal |
| `e465aac2` | 7,642 and 14,747 | The same two |
| `23e0e72f` | 4,206 and 6,594 | Nothing, although `list` was not yet fixed |
| `aecabe32`, after the last fix | 3,934 and 6,343 | Nothing |

## What was checked

| Promise | Rule |
|---|---|
| Saved means saved | Each receipt's index and hash are in every member's last read, and in a new device's after the restore |
| Exactly once, or refused | No id is at two indexes, no refused send is seen, and every send of an unrevoked device ends |
| One order | All devices agree on each hash, text and author. Each follow is in order, with no gap. A device's sends without files land in order |
| Crossings | Each is marked, and no strict send has one |
| No minority | Nothing new is saved while two stores or two witnesses are down. Chat goes on through the lesser faults |
| Fresh reads | A `list` that is caught up has all that was saved before it |
| No false alarm | No device reports a fork or a broken link, and exports pass an audit |
| Secrecy | A removed member or revoked device is shown nothing later, and the latter lands nothing unmarked. No honest message is disowned. No server's file holds a text, title or patient |
| Corrections | The last version stands, with its tag, urgency and file. A withdrawn message shows no words, patient or file |
| Paging | Acknowledgements match the chain, each role gets a team call once, and the gateway's signed calls fit the count of unanswered messages |

The checker was given 36 doctored records, at least one for each of its rules, and failed each by that rule.
Two rules were wrong at first. One took the heads after a restore from `read`, which stops without keys, and now uses `status`. The other allowed no removal to fail while two witnesses were down, and now allows an error if the member stays.

## Found

- **A running pipe's `list` said `caught_up` without asking the relay.** With a site frozen it gave index 2,685 after 2,686 was saved. `c1c0c061` fixed it: with the only node frozen, it now says false.
- A correction after a withdrawal showed the patient again. That was known, and `57c41b6e` fixed it.
- **Open.** A removed member who sends a file is told "the relay refused: NOT_FOUND", and not that they were removed.
- **Not traced.** At `e465aac2`, with a load average near 100, restarted pipes sent about one message a second, and fell up to 100 s behind. It did not recur at `23e0e72f`.

## Tests that now ask less

Every change to a test, the generator or a workload since `ad22f749` was read.

| Commit | Change |
|---|---|
| `d3aec641` | A disk from before a second `cluster init`, beside two restarted good ones, now waits for the operator. It used to give way |
| `57c41b6e` | The simulation lets a correction lose an extension if its author has withdrawn any message. A new rule checks what readers are shown |
| `aeabc8bd` | `TurnstileTest` allows 500 ms of waiting sends, at twice the rate. Its earlier case allowed 80, and now fails |
| `9c708441` | Simulated servers hang up when the key is replaced. On real processes, a device that was frozen meanwhile raised no alarm |

The photos' benchmark now gives the bucket and the senders their own cores, and the senders keep no copy, so its figures do not compare with earlier ones. `de2e0146` makes the generator cheaper at the peak, with the same load.

## Not checked

A lying relay, a cut network, lost unsynced writes, S3, browsers, Web Push, mutes, notices, catching up on a long history, speed and scale.
