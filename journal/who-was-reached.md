# Who was reached

## Acknowledgements

Whether a newcomer owed an answer was worked out from the present members. So when a silent member left, the message looked as if it had been
settled before the newcomer came, and her banner went.

| Option | |
|---|---|
| Every newcomer owes every urgent message of the shift | Each locum starts with banners for things that were dealt with hours ago |
| Any later removal reopens it | Someone who came and went after it was settled would reopen it for the next |
| **Replay who was a member when** | Chosen. It is settled at the first index at which every member of that moment had answered |

The changes of members were already read along with the messages. The replay must tell an admission from a change of rights, or promoting the
silent member would make her look like a newcomer. Whoever leaves without answering stays in the count, so that it never reads as "all".

## Nobody there

The warning that nobody else can receive a message listed the ways of ending up alone, and missed two. It now asks only whether anyone else is able
to receive. Refusing the send was turned down: a partner can be added again and then reads it, and a note to oneself is legitimate.

## Two people take a role

The authority's compare-and-swap was sound, but the device looked up the newest handover just before it signed, so only requests within one round trip
could collide. A handover now cites the one that its user was shown. A command or a program may have shown none. Demanding that it look first would
break every script at each change of shift, so it is refused only if another person's handover is under a minute old.

## A rota file with From and To

Using the columns would need the authority to sign handovers by itself, at times read from a spreadsheet with no zone. Then a role could be held by
someone who is off sick and never took it. The columns are refused by name, by their headings or by cells that hold dates.

## The example bot

An id made from a result's text dropped "negative" when it came back after "POSITIVE". Line numbers break when the file is rotated, and a count of
equal lines breaks when it is overwritten. The bot keeps what it has posted for each sample, and posts whatever follows the longest overlap between the
end of that and the start of the file. So the ward's last word is always the file's.

## Wards from a list

The example is an ordinary admin, because any other way to seat people would be a way to read that members cannot see. It founds each ward empty and then
adds, so that one mistyped login cannot refuse a founding whose id must be repeatable. The keys of newcomers travel after the entry that adds them,
and closing a device waited only 2 s for that. In a new ward nobody else has the key, so `pipe` now waits for them before it ends.

## What was left as it is

| Behaviour | Why it is no fault |
|---|---|
| The authority counts a role's patience from the moment that it is told of the message | The holder's phone is woken by the same request, so the holder has had no longer than that. Members' devices count from the message's own time, and a backup who opens the page to an overdue message is called at once |
| A node stays ready while it cannot follow the authority | It still saves messages, and failing every node's check at once would turn an outage of the authority into an outage of the chat. `cluster status` and an alert say so |
