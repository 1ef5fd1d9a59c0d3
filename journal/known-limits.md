# Limits that describe a wrong result, a loss or a leak

## Problem

A warning in the manual is no fix. So every limit and warning in the README and `docs/` was read again, and each one that describes a wrong result, a loss or a leak under default
settings is listed here, roughly by its harm to a patient. Limits of size and speed are left out. The reading and the verdicts are a model's.

| Verdict | Means |
|---|---|
| **Fixed** | It no longer happens, and a test shows that |
| Inherent | No design avoids it without giving up one of the promises |
| *Not done* | A design exists, and was not built |

## What a clinician might act on

| Limit | Verdict |
|---|---|
| A message that is handed back after the ward has gone on takes an earlier place, with no mark | **Fixed.** It carries a warning in the page, `read`, transcripts and JSON. The successor's founding says how much was known, so every member marks the same messages (`RestoreTest`). That it comes back at all is inherent: it has a receipt |
| Below about 1 Mbit/s a file's chunk looks like a dead connection | [**Fixed**](bugs/bug-012-file-on-a-slow-link.md) (`SlowLinkTest`) |
| A message lands although it was cancelled or had expired | Inherent. Once it has left, no device can know that it did not land. Its author and every reader are told |
| A disk that is rolled back sends a cancelled message | Inherent. That disk is, bit for bit, one that lost power just before the cancellation, and that one must send. The send was never called refused, and it expires after two minutes |
| The same, for a founding or in a restored conversation, where it was refused at once | *Not done.* There is no chain for a void, so it would have to stay pending until it expires |
| A push can be lost, and the backup can be woken needlessly | Inherent. The browser makers carry pushes, and an authority that has heard no acknowledgement cannot tell that from there being none |
| A relay can hide a handover, so that the last holder is called | [**Fixed**](bugs/bug-052-hidden-handover.md) while the witness is up |
| A revoked device's honest last entries are disowned if no member was online and the witness cannot date them | Nothing else that is trusted saw them. [That entry](bugs/bug-002-honest-messages-disowned.md) has the cases |
| A member can falsely doubt, or falsely vouch for, a revoked device's entries | Inherent, for the same reason: members are the only witnesses of when it came |
| A correction in a successor does not mark its original in the old part, on a device that joined the successor at a checkpoint, or after 10,000 entries there | [**Fixed**](bugs/bug-027-withdrawn-dose-before-successor-is-fetched.md) |
| A majority that is rolled back beside a replica that lags reuses an index, although a witness knows better | **Fixed**, and the manual had promised otherwise (`RolledBackTest`) |
| Disks that are rolled back go unnoticed if the witnesses were too, or were down | [Inherent](bugs/bug-026-rollback-without-witness.md): nothing that is online differs from an honest restart. A reused index is still exposed |
| A device over 1.2 s away gets into a busy channel only at a quiet moment | [**Fixed**](bugs/bug-011-far-device-gets-no-turn.md) up to 5 s |
| A forward jump of the clock expires a send early | Inherent after a restart, when only the wall clock says how long the device was off. The refusal is true |
| A listener can miss a call in a crash. One id posts once only on one device | Inherent for the first: a call and a commit cannot be one step, and `follow` repeats instead. Another device cannot know the id of a send that has yet to land |

## What is lost

| Limit | Verdict |
|---|---|
| A stolen device can revoke its user's others | [**Fixed**](bugs/bug-058-thief-revokes-other-devices.md), except for earlier devices, in that device's first ten minutes |
| Any node could close a shard at its next full restart | **Fixed** for nodes that hold no replica of it, as [its own entry](rolled-back-snapshots.md#whose-word-counts) tells. [Inherent](bugs/bug-059-one-node-closes-a-shard.md) for those that do |
| A browser's eviction, or closing a private window, loses unsent text | Inherent. The page asks for lasting storage, and has no other place for a message that could not reach a server |
| A file that was not yet stored, or was waiting at a shared PC when it locked, must be chosen again | Inherent for the first, as the page was closed before it had the bytes. For the second, sealing files to the spare key in the PC's storage is *not done*. The message stays and asks for it |
| A damaged store loses drafts and some unsent messages | Inherent: it was the only copy. A notice says so |
| A restore loses files, and keys, that no backup and no device kept | Inherent. No copy exists |
| After a restore, a send's fate can be unknown | Inherent. Its only other holder may be a phone in a drawer |
| A modified device can spoil the one successor | [**Fixed**](bugs/bug-051-member-spoils-successor.md) |
| A second restore can lead to two successors | [**Fixed**](bugs/bug-029-second-restore-two-successors.md) |
| Devices may differ on a restored conversation's old title and disowned entries | *Not done.* Claims cannot be settled on a closed chain, and would have to be posted in the successor |
| A hold that is handed back after an erasure cannot undo it | Inherent, as nothing that could be reached knew of the hold |
| An heir who follows a thief's removal cannot be confirmed, if no ousted admin is still at the hospital | *Not done.* The operator could sign a warrant for one conversation, at the price of learning of it |
| The authority's key cannot be replaced | [*Not done.*](bugs/bug-060-authority-key-cannot-be-replaced.md) Nothing that a device trusts can tell the hospital from the key's thief |

## What leaks

| Limit | Verdict |
|---|---|
| Erasure missed members' devices | **Fixed.** See [below](#erasure-on-devices) (`ErasingTest`, `SqliteStoreTest`) |
| Erasure missed files that were handed back after a restore | **Fixed**, as [the entry on chunks](uncited-chunks.md#after-a-restore) tells |
| Erasure missed `shard-N.damaged`, and a device's damaged store | **Fixed.** The first is deleted once the replica is refilled, and the second after 30 days (`ReturningReplicaTest`, `DeviceFolderTest`) |
| Backups and exports keep erased bodies, and a restore brings them back until `cluster resume`, or while no witness answers | Inherent for a copy that is offline. Destroying keys instead would reach backups, but every epoch's key opens the earlier ones, so that a newcomer can read history. Cutting that line at an erasure is *not done* |
| Files other than photos and videos keep positions | **Fixed** wherever a photo's metadata lies uncompressed in the file, as it does in a PDF or JPEG XL (`PhotosTest`). The rest is inherent: a position can be compressed, encrypted, or in the picture itself |
| A newcomer with a colleague's login and name inherits, if the list has no staff numbers | [**Fixed**](bugs/bug-024-namesake-inherits-a-login.md): such a list is refused unless the operator accepts the risk |
| After a restore, a removed person reads on if neither the witness nor any online device holds the removal | [**Fixed**](bugs/bug-035-removal-done-before-it-is-safe.md): a removal is done only once the witness keeps it |
| The witness gives only the newest 128 removals | **Fixed.** A device asks for page after page, until it reaches entries that it holds (`RemovalFloodTest`). It stops after 100 pages, so that a witness cannot keep it asking |
| The witness keeps no legal hold | [**Fixed**](bugs/bug-030-witness-keeps-no-hold.md) |
| A shared PC has the spare key's decryption secret in memory | *Not done.* The user's phone could hand over its epoch keys instead, but would be needed at every unlocking. [That entry](spare-keys.md#what-is-not-met) has four designs |
| A copy of a browser's profile is the device, and so is a stolen disk with no passphrase | Inherent for a device that opens unattended and offline, where the platform offers no key that is bound to hardware. A passkey at each start, or the desktop's keychain, is *not done* |
| There is no forward secrecy, and a newcomer reads all history | Inherent in the product, which gives a new phone and a new nurse the ward's history |
| A revocation can be hidden for up to 24 hours if relay and witness both lie, and the authority is out of reach | Inherent. It cannot be told from an outage of the authority, and a shorter time stops the hospital's chat sooner |
| A revoked device's late addition stands if only new devices see it | [**Fixed**](bugs/bug-049-late-addition-seen-by-new-devices.md), unless the witness answers that it cannot date it |
| A modified device can seat a former keeper, who gets no key, or pass over two heirs | Inherent in effect: that member could pass the history on anyway, and an heir already reads it |
| The relay sees who talks to whom, and messages' lengths. A receipt lets its holder follow heads at the witness | The first is inherent in a relay that checks the chain's rules. Padding is *not done*, as devices that are not upgraded could not read a padded body. Neither is a proof of membership at the witness |
| The authority, the provider, an unused invitation and the page's host can each let someone in | Inherent. Somebody must say who is who, and a browser runs what it is served. The user's other devices give notice |

## What a record cannot show

| Limit | Verdict |
|---|---|
| A relay and a witness that collude can hide a fork until members compare directly | Inherent. That is the bound of fork consistency |
| A broken link cannot be proved to others, and an export cannot show that nothing came later | Inherent. The relay signs nothing false in the first, and the second is the future |
| An extract's dates, title and disowned messages are its exporter's word | Dates are inherent, since no trusted clock dates an entry. Proving the other two with the roster's links is *not done* |
| In a chain from 0.1.0, a former admin can hide her removal behind a first link | Inherent in what that release signed. It ends with the first linked entry |

## Erasure on devices

| Option | |
|---|---|
| Erase as the order arrives | A thief with an admin's phone then destroys every copy of a ward's record in a second. A restored relay also takes back no entry without its body, so a recent order would block the hand-back |
| Hide at once, and erase later | Two mechanisms. An order covers everything before an index, so it serves retention and not recall, and two weeks mean nothing against eight years |
| **Erase after 14 days, unless by then there is a hold or a fork, or the order is disowned** | Chosen |

One order at a time waits out its 14 days, and the newest of the rest follows it. That needs one small note for each conversation, and bounds the delay at about twice the grace. A device that
has never met an order does nothing. Days are counted by the authority's clock, and only while its list of revocations is current, so a clock that jumps erases nothing.
Chunks that a device keeps for a restore stay in their ring, but their key was in the body.

There is a price. If a backup is over two weeks old, and messages from after it have been erased everywhere, nothing past them can be handed back. The relay would have to take them without bodies,
on a proof of the order, and that was not built. No test covers the bytes in a browser's file.

A second reading found that a device which came back after the grace erased before it had fetched a hold, since it needed only to have caught up once since it was opened.
It now erases only while it is listening and knows of no entry that it lacks. A relay that hides a hold, and is not yet exposed by the witness, can still bring the erasure about.

A wrong guess: turning on SQLite's `secure_delete` just before erasing would do. The test still found its text in the file, presumably left behind when pages had split. It is now always on, but a store from an earlier
release may hold such scraps.


