# Restores, keys and revocations: what needs a new format

Each of these is a known issue with a test that is expected to fail. For each, this gives why today's messages cannot mend it, and a design that could. **None of the designs was built or run,** though [three shortcuts](three-attempts-that-were-undone.md) were.
The arguments compare histories in which some party holds the same bytes, and must act differently.

## A send of unknown fate

Its device signed it for index *h*+1, and every part of the system that is online ends at *h*. One phone is off.

| History | That phone holds | What would be wrong |
|---|---|---|
| A | Nothing more | To wait, since it may never return |
| B | The send at *h*+1, with a receipt, and has shown it | To refuse it, or to send it again |
| C | A colleague's entry at *h*+1, with a receipt | To complete it at *h*+1, which forks the part |

The sender, the witnesses and all online readers hold the same bytes in all three, since a witness hears of a conversation's head only after its receipt. Every answer is wrong in one of them.
[What they do hold](bugs/bug-041-saved-message-on-an-offline-phone.md#a-send-whose-place-was-taken) settles the sends that had lost their place.

**Folding two entries with one id does not help.** Say that "stop" is sent again, after a colleague's "give" in the successor. If the first copy stands, readers who lacked it have acted on give, stop, and are later shown stop, give.
If the second stands, the phone in B has shown a saved message that then leaves its index, and a program there has been given it twice. Either breaks a promise that "unknown" keeps.

**Design.** Two witnesses sign each conversation's head before its receipt, and a device shows nothing without that. After a restore they sign the last head that they have, and no later one. A send that was signed only for places past it, or for other hashes, moves on.
One at a witnessed hash is saved, and its sender rebuilds it. That costs a signature for each run, and tells the witnesses of every message as it is saved.

## A copy of a folder repeats an erased message

An erased entry keeps its sender, its seq and its body's hash. The body held the id, and a random nonce that the copy never had. So the copy is the same whether the original used this id or another, and must send in one case only.
Refusing every id from then on would stop the program for good. A nonce that follows from the id and the text [lets a thief confirm a guess](bugs/bug-041-saved-message-on-an-offline-phone.md) at an erased message.

**Design.** The header carries a keyed hash of the id alone, which an erasure keeps.

## A cancelled founding, and a disk that is rolled back

The refusal was given offline, so nothing outside the disk knows of it. No format mends that. It can only wait for a connection, as a message's does.

**Design.** A witness stores a device's signed void of a founding's id, and the refusal waits for that. A device asks before it sends a founding that it inherited.
Today's formats offer one place: a conversation of one, founded under the same label. But each cancellation would then leave a conversation behind, and each inherited founding would wait for a whole catch-up.

## An erasure that a lost hold or demotion forbade

When the shard obeys, all that is online is as if the hold had never been. So it must obey, or erase nothing in any restored part.

**Design, with no new message.** For some weeks after a restore, the shard stops serving bodies on a late order, but keeps them. When entries come back, it judges the order again by the same rule as readers do, and drops one that fails. It then serves the bodies, so new devices raise no alarm. It needs:

- a grace in the replicated log, since replicas erase by themselves today, and one that had dropped the order would differ from one of 0.5.0;
- every order kept and not only the furthest, so that an earlier, sound one still holds;
- devices that forget a noted order, and fetch again what they were served without bodies;
- a weaker promise: a restored part's bodies and files would stay on the nodes' disks for those weeks.

It still fails if the hold comes back later than that. It was left for lack of time, and is not impossible.

## A successor that a second restore displaced

The first successor, A, is lost with the witnesses. Members found B. When A returns it is closed, and all of it is older than B.

**Design.** B becomes A's successor: old, A, B. That is the order in which they were written, and nobody has to move. A's changes of members are repeated in B as lost ones.
But a shard admits a newcomer, obeys an erasure and keeps a hold only on a line of foundings that leads to its part, and B's founding names the old part. An export is linked in the same way. So B needs an entry that adopts A, which those proofs then carry.

Listing the displaced part in each device's history needs no format. But newcomers could not read it, `erase` would miss it, and about thirty readers of the parts take each to name the one before. [A prototype](three-attempts-that-were-undone.md#listing-a-displaced-successor) showed the first of those.

## What only a witness's date could settle

A closed chain can be lengthened at any time by its relay and a former admin. Her honest entry and a later forgery are the same bytes, unless somebody held the entry in time.

| Issue | Who held it in time | Design |
|---|---|---|
| An addition or title whose author was then dismissed | If an admin's device and a witness did, [it now repeats it](bugs/bug-change-is-lost-with-its-author.md). A plain member's word would let her and the author add a reader | The witnesses sign that they have kept a change, and its holder hands that back |
| A removal that rolled-back witnesses forgot | Only its author | The same |
| A former admin's removal or erasure, with a witness under a week old | Nobody that is left | The same. An entry without that signature is then void, whatever the witness's age |

## A call, and a clock that moves between two runs

An authority starts, and its notes of open calls are 13 hours old by its clock. Either the clock has moved and it must call, or it was down or has been restored from last night's backup, and must not. It holds the same bytes in each case.
Calling in both would wake and page people for yesterday's answered messages after an ordinary restore. Dating the notes only forward [was tried](bugs/bug-restart-with-the-right-time-ends-calls.md).

**Design.** While its clock stands set back, a run keeps one more note, renewed each minute: by how much, and the time by the clock as it was. A run that starts past that time takes the setting for undone. It starts `CallClock` that much behind, and the present code dates the notes again.
That mends only a clock that was set during the last run. For one that was wrong from its start, or is wrong now, a node must say by its steady clock how long ago it last heard from the authority.

## The rest

| Issue | Why today's messages cannot | Design |
|---|---|---|
| An urgent text within 7 bytes of 128 KiB | Every type that can say "urgent" spends those bytes, and readers apply the limit to the whole payload. Those of 0.5.0 could not read a longer one, so would miss the call | From a new feature level, the payload's limit leaves room beside the text |
| A key whose only holder is revoked | No copy is left but on a device that may be a thief's | The witnesses store an epoch's wraps before its receipt, and delete those of revoked devices |
| A new device, one colleague's messages, and both witnesses down | She may be the one whose removal was lost. A second member's grant is unsigned, and does not say that it asked the witnesses | A request that a member's device answers by signing that it has |
| A founder leaves out the order of service | Neither the level's item in the revocation list nor a founding has a date, so hers is an honest one of level 1 | The restore notice names the level |
| An erasure after a second restore, while the keeper is offline | Her own proof is all that the shard sees, and it has no request with which to ask a witness | It asks the witnesses for the part's successors and their holds |
| A former admin removes the successor's admins | The new shard judges by its own chain, where she is a founding admin | A founding seats no admin until a witness has signed the old part's last roster |
| A revoked node key lengthens the old part | Honest receipts are under such keys too | The witnesses' signed last head, as above |
| A revoked device's last honest message | [No trusted party saw it](bugs/bug-002-honest-messages-disowned.md) before the revocation | Receipts that witnesses sign, as above |
| A tampered shared PC | It [holds the spare key](bugs/bug-054-tampered-pc.md), and nothing dates a sign-in's end | A key for each sign-in from the user's phone, and a dated end |
| A modified member | See [the heir, the thief and the hold](bugs/bug-055-modified-member.md), and [the audit](bugs/bug-057-audit-proves-the-unreadable.md) | The authority signs that someone has no device. A repeated hold carries the keeper's entry or a witness's signature |
| A modified member raises or withdraws the warning of a split | Someone in one half can read nothing of the other, so has only members' words. Any member can found a real rival. An honest member of both could contradict a false end, but not if it cites a length that the rival will never reach | The word carries the rival's receipt for the length that it cites. That stops a lasting withdrawal, but not a false warning |
