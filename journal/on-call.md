# On call

## Who reads what is sent to a role

| Option | What goes wrong |
|---|---|
| One conversation for each role | Every sender reads every other's patients |
| A key for the role, handed from holder to holder | Readers whom no roster shows, and a handover needs the last holder's device |
| The sender, the holder and the backup | Each handover must change every open conversation, through an admin who may be asleep |
| **The sender and the whole rota. Only the holder is called** | Chosen. A handover changes no conversation |

The role is itself a member, under a name that starts with `@`. A mark in the title could be typed by anyone, and would need the key.

## Where handovers are ordered

A chain on the relay was the obvious place. But senders are not its members, so the relay would need a way to show it to outsiders. Someone must found it exactly
once, a restore would close it, and no entry has a time that can be trusted. The authority's directory is already an ordered, hash-chained file that
every node holds, and the authority has the hospital's clock. The price is that no role changes hands while it is down, and that the file grows: about 240 MB a year for 500 roles with three
handovers a day (computed).

A replaced rota is revoked. Otherwise a relay could keep showing it, and senders' devices would add someone who had been taken off.

## Who drops someone who is off the rota

At first only the sender could, as the admin. While her phone was off, the person read on in what the holder wrote. Now the signed rota is a warrant
for the removal. It seats nobody: the chain's rules cannot see that a rota has been revoked, so an old one would let its people back in. A serial
in the chain's state would stop that only in conversations that had already seen a later rota.

## Who passes a message on

The relay cannot tell what is urgent, and the sender may be off. The backup already holds the message, so its device keeps the timer.
It could simply have raised the alarm itself. It posts a remark instead, so that the sender and the record show it, and so that pages and bots, which react to
entries, need no timers of their own.

That needs a running device, and at night every phone on a rota may be in a pocket with its tab closed.

| To wake the backup | What goes wrong |
|---|---|
| Push to the backup with the holder, and let the phone keep the timer | A browser must show every push, and gives a service worker no timer |
| The relay keeps the timer | It learns which entries are urgent and which are acknowledgements |
| **The sender leaves a call with the authority, and the acknowledger ends it** | Chosen. The authority already learns who sent something urgent to whom. It now also learns who answered, and when |
