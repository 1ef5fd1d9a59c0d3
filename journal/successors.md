# Who belongs in a successor

`continue` copied the members of the founder's branch. If another admin had removed Eve on the other branch,
she was back, with the new key.

| Option | |
|---|---|
| Ask the relay for the other branch | It is the relay that lied |
| Wait for every other admin's device to agree | One admin on holiday keeps a ward frozen |
| Make the admin type the members | She does not know of the removal either |
| Read the witness's roster | It holds one entry for an index and lets the highest index win, so the branches overwrite each other |
| **The witness keeps removals of every branch, apart from its roster** | Chosen. Eve never gets the key |
| **A device that knows better removes her from the successor** | Chosen too, for a witness that is down and for a restore, which has no fork. She can read what was sent before that device came online |

A removal needs only a relay node's receipt to count, and not proof that its author was an admin on that
branch, which would take the whole branch. A false one needs the relay's help, leaves someone out, and is
named to the founder. A removal that the founder's own chain holds and has since undone does not count.

## What cannot be done

Bob removes Eve on his branch and goes offline before his next post to the witness. Carol, on that branch but
one entry short, compares heads with Alice, who continues. Everything that Alice can reach is as it would be
had Bob removed nobody, so any rule that seats Eve in that run seats her in this one. It is the general limit
that a relay can hide a removal until the remover is heard from. It ends when Bob's device meets the successor.

A relay and a former member together pushed a real removal out of the newest 128 that the witness hands over, with
removals that he had no right to sign. The witness now lists those whose sender seems to lack the right last. It
still lists them, and they still count: their sender may have been made an admin on a branch that it never saw.
So a false one can bar an admin from continuing. Ignoring it would let a truly removed admin found the successor.
The second mechanism does not depend on the witness.

## After a restore

The witness gave out removals only for forked conversations. After a restore there is no fork, so an admin who had
been offline since the backup founded a successor with a removed member in it. The founder now asks for removals by
name, whatever the state. If no witness answers it refuses, since nobody else can say who was removed in entries that it
never saw. After a fork it still goes on without one, and admins of the other branch repeat their removals.

## A restore that needs nobody's hands

Every admin had to run `continue`, and a bot's sends to the old id waited for ever. Now any member founds the successor, under the authority's notice.

| Exactly one successor, by | What goes wrong |
|---|---|
| An id that follows from the old one | It no longer commits to the founding record, so a relay can show a newcomer any members |
| A last entry on the old chain | Its index may have been used by an entry that the backup lacks |
| Opening the restored shard again, for successors only | A second restore cannot tell them from the rest, and reuses their indexes |
| Found first, then register the winner | The losers' conversations remain |
| **The notice names the shard, which takes one founding for each predecessor** | Chosen. That shard cannot see the old members, so devices check them. A false founding costs the ward a manual `continue` |

Founding all three million at once would wrap every key in the hospital. So a successor is founded at the first send, which also gives the hand-back more time.

A removal can turn up after the founding, on a plain member's device. Waiting for an admin would stop the ward, so the signed removal is itself a warrant.

**Files.** Devices held no chunks, so every file since the backup was lost with its message intact. They now keep the newest that they sent and fetched, in two rings, so
that a keeper who extracts a year does not push out what it sent today. Sealing a plain copy again would not do: each chunk has a random nonce, and the message signs its hash.

**The send that was on its way.** This choice was wrong, and has been [replaced](one-order-across-a-restore.md). Nobody can know whether it landed until every member's device has been heard. Leaving it pending keeps the letter of "lands once", but a busy bot
always has one such send, and would wait for ever again. So it moves once the hand-back has caught up with the witness, and readers drop whichever copy they meet second.
No rule can do better: to the sender, a send that never landed looks the same as one whose only copy is on a phone in a drawer. Refusing it instead would be false in the
second case, and its author would type it again, which makes a copy that readers cannot recognise.

**A false successor** still costs a manual `continue`. One that left everybody else out used to be worse: nobody saw it, and sends waited without a word. The relay now
turns away a later founding, which the device reports.

| To recover without an admin | What goes wrong |
|---|---|
| One successor for each list of members | Two honest founders, of whom one knows of a removal, get one each |
| Numbered attempts, and the lowest sound one wins | A device that is left out of the first cannot judge it, and follows the second alone |
| A founding that carries the false one, for everyone to judge | Sound on paper, and not built. It changes the founding's format, and needs a limit of one attempt for each user |

## Rival admins

If each branch of a fork has demoted the other's admin, both can continue the ward. The shard cannot refuse the second, since it cannot see who was an admin, and any member could then block the true one. Devices cannot pick one by a rule, since that would hand the ward to whichever admin the relay preferred.
So members of both are warned where they write, and an admin retires hers, which is a plain removal of its members and needs no new form. Someone who is in only one of the two [hears of it from them](bugs/bug-half-of-a-split-ward-is-not-warned.md).
