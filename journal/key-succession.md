# Replacing the authority's key

**The problem.** A stolen key meant a new hospital ([bug 060](bugs/bug-060-authority-key-cannot-be-replaced.md)). Naming a new key is easy once everyone has pinned a [root](root-key.md).
The hard part is saying which of the old key's signatures stand: they carry no date, histories rest on them, and signing a certificate again changes its id. The options that lost were weighed on paper.

## What stands

| Option | |
|---|---|
| Shut the thief out of honest servers only | No help if the relay is his |
| A Merkle root, with a proof beside each old statement | Small. But every push, read, checkpoint, head, export and piece of evidence would have to carry proofs, and the chain's rules cannot wait for one |
| **A 12-byte mark for each statement in the directory, held by everyone** | Chosen. Only `Trust.authoritySigned` changes, and a mark is cheaper to check than a signature. It costs each device one download, and only after a succession |
| Marks only for what came before the theft | A thief's device that the authority listed may have written in wards, whose chains would then break. So it stays genuine, and is revoked |

Marks are salted with the new key. Without that, a thief could prepare two statements with one mark in 2^48 steps, and get the harmless one listed.

Sign-ins at shared PCs are in no directory, and marks for 100,000 a day would be 440 MB a year. So a former key's sign-ins stay genuine under the spare keys of that time, and those are all retired.
The rules for what a revoked device wrote then apply. Retiring only those that had been used needs a record that a restore could lose, and a lost one would break a history.

Followers never check signatures, so replicas need not change their trust at one position of the log, as had been feared.

## How it spreads

The first plan put the succession in TLS certificates and in the browser's greeting. A device would then know the new key before it had the marks, and would have to verify nothing meanwhile.
Instead, **whoever cannot trust a server asks that server for its succession,** on a connection that proves nothing, and dials again. One mechanism serves nodes, witnesses, operators, Java devices and browsers, and adopting is one step.
It closes every open connection. The browser's greeting covers the succession's serial, since a node's own certificate does not change. So two ends that talk always trust the same keys.

Someone who has pinned no root takes any that the first key named. That is no worse than what he believed before, and spares operators and damaged stores a manual step. New invitations name the root and the serial.

A lying relay may have had keys wrapped to forged devices that no list names. So each chain records the succession as it would a revoked device, which closes its epochs. A founding carries that record, or every new ward would change its key at once.

The new key is installed by hand, with the authority stopped. The thief can pass for the authority to an operator, so no command can safely send it a key. And what it signed after the marks were drawn would be lost.

## Measured

One run on nine cores of a shared machine: three nodes, a witness, a million certificates of which 100,000 were spare keys, and 300,000 revocations. Only six devices were real, and none was connected.

| | |
|---|---|
| `replace-key`, with the authority's restart | 71 s, and 3 GB of memory |
| The marks | 15.6 MB |
| From the first node's adopting it until the shard had a leader again | 0.23 s |
| A device's first `send` afterwards | 4.0 and 7.9 s, against 0.7 before |
| Its next | 2.7 s. It now holds 100,000 more revocations whole |

With 48 busy devices, three hosts and three witnesses on a loaded machine, the longest stall in four successions was 2.0 to 2.8 s. The one run that was judged to its end broke no promise, with a node and a witness down through its second.

A million devices would fetch 15 TB of marks, and 11 TB of revocations. That was not tried, nor was a witness dating so many keys that had really written.

## Mistakes

- An empty chain also "lacked" the record, so no ward could be founded after a succession. `SuccessionTest` found it.
- A server that had followed the thief's authority held a longer directory, which the real one would have taken as a sign of its own restore. The succession now names the file that it was drawn from.
- `--stolen-since` could not be parsed at all. Every test of the command had said `--not-stolen`. Running the manual's steps found it.

## Left

A thief with a listed device can put a forged revocation or decree into a chain, through an honest relay. It has no mark, so a device that checks that entry afterwards finds a broken link (`SuccessionTest`).
Giving it a mark would make his decree count everywhere. Nodes that reach the authority [now refuse](bugs/bug-forgery-breaks-a-chain.md) what their directory lacks.
