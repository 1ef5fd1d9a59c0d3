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
