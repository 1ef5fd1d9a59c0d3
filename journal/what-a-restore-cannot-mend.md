# What a restore cannot mend

The known issues about restored wards were gone through once more. Those below stay, for these reasons. Each has a test that is expected to fail.

## A send of unknown fate

Four [drills](continuous-backup.md) left 80 to 195 each. Since receipts now wait for witnesses, we hoped that those could settle them.

| Rule | Result |
|---|---|
| Move the send once the device holds all that the conversation's witnesses know of | **Built, and undone.** It passed `aSendThatWasOnItsWayIsSavedOrRefused`. But a nurse whose phone had seen the order, and had not yet told a witness, then read it twice (`oneThatOnlyAnOfflinePhoneHasSeenLandsOnceThoughNoWitnessKnowsOfIt`) |
| Move it if the restored log reaches the position that the shard had lodged | Not built. A position is the whole shard's, and a backup lags by seconds, so under load this never holds. Such sends arise under load |
| Lodge each conversation's head with each position | Not built. It would settle most of them with an honest relay, and puts every message's conversation on the witnesses' disks before its receipt |

Both of the last two go by the relay's own word. A device accepts a receipt that no witness has signed, so a relay can save an entry, lodge nothing, and produce it later.
"Refused means that it can never land" holds against such a relay today, and would not. To keep it, witnesses would have to sign each receipt, and devices check that. That is another protocol, not an impossible one.
Even then, a send stays unknown while an entry that might be it is on a phone that is off.

## Lost data

| What is lost | Why |
|---|---|
| A message that only an offline device holds, or a file that none does | Every replica's disk is gone, and the backup is older. No copy is in reach. Only a receipt that waited for a further copy would help, and only until that too is lost. A bucket for files is that, for files |
| A key whose only holder is revoked | The same for its wraps. [The holder may be a thief](bugs/bug-031-key-of-one-who-left.md) |
| Messages erased against a hold or a demotion that was lost | At level 3 the witnesses must lose it too. All that is online is then as if it had never been, and an erasure that waited for every device would wait for ever. [The alarm](bugs/bug-037-void-order-called-a-broken-link.md) cannot be excused without excusing a liar |
| The messages of a successor that an earlier one displaces | The witnesses must lose the first founding. Those messages stay in a conversation of their own. [Two chains have no agreed order](split-by-a-restore.md), and may have different readers |

We considered calling a displaced successor a rival, for the warning. But retiring it would remove its members, and removals there count in the true ward.

## A witness's date

A change past the [length that the witness recorded](bugs/bug-050-former-admin-erases-copies.md) is void once its author is unseated. That also hits an honest change which no witness heard of, or which both forgot in a rollback.
To every device that is the same as a forgery. A witness cannot tell a rollback from having been switched off, and if it said nothing after each outage, a former admin could forge after nearly every restore. The admins are told of such a removal.

## Dishonest parties

| Who does what | Why it stays |
|---|---|
| A founder leaves out the order of service | Hers is byte for byte an honest founding of level 1, and nothing signed dates a founding against the level. Devices that went by when they had heard of the level would differ, and split the ward. Left to try: the restore notice could name the level |
| A former admin removes the successor's admins | The new shard cannot see the old roster, and her founding is that of an honest admin who missed her demotion. She gains no reader, and an admin can continue the ward |
| An admin erases after a second restore, while the keeper is offline | The old shard has forgotten the hold. Members could bring the keeper's signed entry, but she can be the first to connect. Left to try: the shard asks the witnesses before it obeys |
| A revoked node key lengthens the old part | Lost hosts' keys are revoked, and the receipts that honest devices hand back are under those keys. Refusing them loses saved messages |

## Waits

Each could be ended only by risking a wrong answer.

| Wait | The risk |
|---|---|
| A newcomer's send, behind hers in another ward, while both closed shards are down | The witnesses could say that the other ward has no successor, or the founding could list its earlier parts. But witnesses can lose their disks, and she cannot check a founder's list. Her "stop" would then overtake her "give" |
| A new device, while both witnesses are down and only one colleague has written | That colleague may be the one who was removed. A second member's grant of a key does not help: it is unsigned in a short ward, and does not wait for lost removals to be repeated. A signed answer would be a new request. With three witnesses in three zones, nothing is saved meanwhile anyway |
| A device that alone doubts a member | If its doubt counted, [any member could oust others](bugs/bug-039-devices-differ-on-an-old-part.md). If it sent, a thief's accomplice might read. The admins are told |

[Another page](what-needs-a-new-format.md) has a design for each of these.
