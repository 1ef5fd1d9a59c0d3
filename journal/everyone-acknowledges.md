# Everyone acknowledges

**Nothing here was built.** Level 4 has no form for it, so it would need a level of its own. The figures are computed, except for today's.

## The problem

When all 2,000 members of a ward answer an urgent message, each answer is an entry that goes to all: 4 million deliveries of about 400 bytes, or 1.6 GB. A ward of 500 took 128 MB.
The aim was 100 MB, growing about in line, with each answer still signed, ordered and in the record.

That leaves 25 bytes for each answer at each member, which is less than one hash. So **in any design that meets the aim, most members do not check most answers.** They take somebody's word for the count, or are shown none.
Today *acknowledged* means, on every device, that it has checked that person's signature.

| Option | At 2,000 | Grows | Why not |
|---|---|---|---|
| Today | 1.6 GB | Square | |
| Leave out the certificate, which the reader would have to hold | 0.9 GB | Square | Readers hold only those of people who have written |
| Push only the header's hash | 128 MB and receipts | Square | A relay could pass off any message as an answer |
| A second chain for answers, which is not pushed | 0.4 GB | In line, past 1,024 | To write there, a device verifies from the last checkpoint, about 512 entries. Its members must follow the ward's |
| One aggregate signature for a batch | 15 MB | About in line | Every member could still check it. But Ed25519 has none that is short enough, so every device needs a second key, in its certificate and in the browser |
| Answer in the read mark, as for a notice | 2 MB | In line | Not ordered and not in the record. No witness hears of a mark, no device hands one back after a restore, and a revoked device's counts for nothing, even if it was honest |
| **Marks, which the sender's device puts in batches** | 50 MB | See below | The best of these |

## The best design

It is only for an ordinary urgent message in a ward of some hundreds. One answer settles a call on a role or an alert.

1. The reader's device queues today's entry, and holds it for a few seconds. It signs the message's hash into its read mark.
2. The relay tells the sender's devices that marks have changed. One fetches and checks them, and posts a remark that lists who has answered, and on which device. Its attachment holds the signed marks, so the chunks' hashes are the root. Files are already erased, held, extracted and handed back with their messages.
3. A reader who sees her answer in a batch drops the entry. One who does not sends it.

So a relay can forge nothing, and by hiding a mark it only brings back today's cost. Ten batches are 8 MB of entries, and 32 MB of lists at 8 bytes for each answer. Those still grow with the square: 0.8 GB at 10,000. A bitmap would not, but names no device.

## What stands in the way

| | Why |
|---|---|
| A promise gets weaker | A modified sender could show the ward that someone had answered who had not. Only the person herself, or whoever fetches the attachment, could tell. If every member did, that would be 1.1 GB |
| A stolen phone's answer would stand | A [cut-off](../docs/roster.md#revoked-devices) is an index among the revoked device's own entries, and the witness dates those by the heads that it pledged. A mark has neither. Claims would have to cover batches, and every device would have to agree on them. The reverse holds too: disowning the sender's batch would void 2,000 honest answers, whose entries have been dropped |
| Programs would break | `Conversation.acknowledge` ends in `Outcome.Saved`, with the index and hash of that send. `pipe` gives each answer as a message with an index and a sender, and a bot resumes by index. `Acknowledgements.given` is a list of messages. A batch is one index, with another sender |
| The sender must stay online | `send --urgent` ends once the message is saved, and a page may be put away. Every answer then waits its few seconds, and costs what it does today. If any member could post a batch, any member could spare another the call, which [security](../docs/security.md#web-push) rules out |
| A mark is too small a place | It has 256 bytes, one for each user, and the last device to write wins. It would have to hold each unanswered message's hash, from two devices at once |
| The audit | It would have to open attachments to say who answered, in both verifiers |

The last two are only work. The first four need a decision on what a member is promised, or a second protocol for cut-offs. The aggregate signature would mend the first and the fourth, and is the one to weigh first.

## What to do meanwhile

Each device receives 0.8 MB and checks 2,000 signatures, so the cost is the relay's network. A [notice](../docs/paging.md#notices) reaches thousands and counts their answers at no such cost, and an [alert](../docs/alerts.md) needs one answer.
