# Records

## How the keeper gets in

| Option | What goes wrong |
|---|---|
| Wrap every key for an escrow key | A reader whom nobody sees |
| An admin's device adds the keeper | Nothing is covered while the admin is away, and an admin can undo it |
| **Any member seats the keeper, under the signed policy** | Chosen. The state names the keeper, so the rules can refuse their removal and accept their hold |

The rules cannot check whether a conversation is covered, since they cannot see its title. So a member can seat the keeper in a chat that the policy does not cover. The other member sees it, and
the first could have passed the messages on anyway. No member can do the opposite.

## What an extract starts from

| Option | |
|---|---|
| Entry 0, with bodies left out | The strongest, but about 350 bytes for each earlier entry: 1.7 GB for five million (computed) |
| The roster's links and the range | A last removal can be left out unnoticed, and the rules cannot run |
| **A checkpoint beyond the reach of any base in the range** | Chosen. At most 5,120 more entries, and every sender in the range has signed that checkpoint or a later one |

The dates are found by reading every message. A binary search would be far quicker, but one sender with a wrong clock would send it to the wrong place.

## At 100,000 conversations

Searching grew in step with the job, and memory hardly at all. The first fetch sorted all that still waited for each round, which took four fifths
of the keeper's processor time. It now keeps them in order.

## Left open

One user's device cannot keep a whole hospital's records at the peak. A keeper for each shard, or devices that each follow some shards, would be the next step.

## Erased messages in an extract

The range ran from the first message that could be dated, so an extract said that a month had "no other message" when two had been erased. An erased body takes
its date with it. Keeping dates outside the encryption would tell the relay more, and would not help old chains. A message without a date is now taken unless the
dated ones on either side exclude it. That can take in messages from before the range, and the audit says so.

## Corrections after an extract's dates

A dose that was written at 23:59 on the last day and corrected at 00:01 stood unmarked in that month's extract. At first `audit` only ended
with a general warning that any message may have been corrected later, which tells a reader nothing about the one line that is wrong.

| Option | |
|---|---|
| Extend the range to the last such correction | It would be proved, but an extract has no gaps, so one late correction would disclose months of other patients' messages |
| Include the later entries without their bodies | A citation is inside the body, so the correction's own text, from other dates, would have to be disclosed. The file would also grow without bound |
| **The exporter signs the two indexes** | Chosen. It is the exporter's word, as the title is, and the reader knows which entry to ask for |
