# Which arguments against a fix held

Models that had not written them tried to refute the arguments that a known issue cannot be fixed. They only read the journal and the code, so no fix below was tried, unless its row says so.
*Declined* means that a fix is known, and was left for its cost or because it needs a new format. Such an issue is not impossible to fix.

## Unsound: a fix needs no new format

| Issue | What was overlooked |
|---|---|
| [An erasure that a lost hold or demotion forbade](what-needs-a-new-format.md#an-erasure-that-a-lost-hold-or-demotion-forbade) | The grace need not be in the log. The leader can put off a new order for a restored part, in `Leadership.obey`, for some weeks after the restore, and the device bring it again. An order from before the restore goes at once. Those bodies are served meanwhile, and a later hold still comes too late. [Tried, and undone](three-attempts-that-were-undone.md): it breaks the promise that no node serves a body once its erasure is saved |
| An erasure after a second restore, while the keeper is offline | The same wait gives her device those weeks to tell the shard of her hold. Tried, and undone for the same reason |
| [A revocation that is repeated without `--repeated`](bugs/bug-new-restored-authority-repeats-and-returns.md) | The authority cannot know that its disk went back, but it does sign the restore's notice. For some days after one, `revoke` can refuse an older certificate until the operator says whether it is a repeat. That disowns nothing honest. A false answer, or a repeat before the notice, remains. Not built, since no revocation may wait. The command only warns |
| [A resumed node whose links outlived the rollback](bugs/bug-link-outlived-a-resumed-node.md) | Witnesses need not pass on each word. Such a link was silent throughout, and nodes ping ten times a second. So a witness can tell every word to any link that has been silent, before its next answer, in the frame that exists |

## Declined for its cost

| Issue | The fix, and the check |
|---|---|
| [A successor that a second restore displaced](what-needs-a-new-format.md#a-successor-that-a-second-restore-displaced) | Members can be shown it as a marked part, with no new format. Newcomers and erasures do need one. Listing it, unmarked, was [tried and undone](three-attempts-that-were-undone.md#listing-a-displaced-successor) |
| [A copy repeats an erased message](what-needs-a-new-format.md#a-copy-of-a-folder-repeats-an-erased-message) | Sound that the copy cannot tell. But it knows that it has met erased entries of its own, and could hold back callers' ids until its operator lets it go on. That stops a feed, though not for good |
| [A cancelled founding](what-needs-a-new-format.md#a-cancelled-founding-and-a-disk-that-is-rolled-back) | Sound that an offline refusal cannot be kept. A refusal that waits for a connection can, with a conversation of one or a new record |
| [A forgery through a node that is cut off](bugs/bug-forgery-breaks-a-chain.md) | That node could refuse too. Only wards with a revocation that it lacks would wait. Sound for a node that lies |
| [A resumed tail, after a crash in the first 2 s](bugs/bug-resumed-tail-outlived-a-restart.md) | Sound for the disks as they are written today. A sync before each receipt mends it unless the leader's disk is lost |
| [A silent witness's crowd](bugs/bug-silent-witness-hid-a-fork.md) | A spare connection. The present fix missed the 15 s with 8,700 devices on a starved machine |
| [A liar in a comparison](bugs/bug-056-member-causes-broken-link.md) | A joiner could read the chain from its start. Sound for a reader who is offline |
| [A crossed acknowledgement that was erased](bugs/bug-new-erased-remark-is-crossed.md) | An order could stop short of it, which would hold up retention. A whole fix needs a new field |
| [An ordinary push that every replica forgot](bugs/bug-ordinary-push-dies-with-a-server.md), and [a new key beside a dead witness](bugs/bug-silence-made-nodes-wait-for-a-dead-witness.md) | Each page has a fix that needs no new message, and was not attempted |

## Declined for a format

[One page](what-needs-a-new-format.md) has most of the designs. No way was found with today's messages.

| Issue | The check |
|---|---|
| A send of unknown fate | The conclusion holds, and so does the reply to an earlier check: folding two entries with one id breaks the order. One premise is too strong. Witnesses do hear of most heads before the receipt, by pledges, and of the shard's position always. But no receipt waits for a pledge, and a position names no conversation, so the three histories can still look alike |
| A message or a file that only an offline device holds | Lodge the ciphertext with the witnesses |
| A key whose only holder is revoked | Witnesses store an epoch's wraps before its receipt. Devices could keep others' wraps instead, but only those that are online |
| A removal that rolled-back witnesses forgot, a former admin with a young witness, and a dismissed author's addition or title | A witness signs that it has kept the change |
| A former admin removes the successor's admins. A revoked node key lengthens the old part | Each needs the witnesses' signed word on how the old part ended |
| [A revoked device's last honest message, and a thief's two additions](bugs/bug-002-honest-messages-disowned.md) | Sound for today's messages. "No rule can" is too strong, since receipts that witnesses sign would date both |
| [A former witness that was revoked](bugs/bug-delisted-witness-is-not-awaited.md) | A record of handovers would make the ward wait or warn. Nothing brings the removal back, since its last copy is gone |
| [A tampered PC writes](bugs/bug-054-tampered-pc.md), or reads on | A key for each sign-in. Reading cannot be stopped without a phone at the sign-in |
| [A modified member's heir or false hold](bugs/bug-055-modified-member.md), or her warning of a split | The designs narrow each. She could still repeat a hold that was lifted, or found a real rival |
| [An audit proves an unreadable text](bugs/bug-057-audit-proves-the-unreadable.md) | It needs a verifiable random function |
| [Two creations draw one term](bugs/bug-new-init-reopens-a-shard.md) | Terms have no room left, as `Lineage` shows. An id for each creation, in the log and in probes, would end it |
| [A fast clock with no authority, and a late receipt](dates-in-doubt.md#what-needs-a-change-of-format) | No answer of a node or a witness bears a time. Linux's clock that counts sleep would expose a jump on a real machine, but not on a virtual one that was paused |
| [Unsent text under a replaced spare key](bugs/bug-076-unsent-text-not-found.md) | An earlier check proposed sealing it to the user's devices, or under a conversation of one. The replies hold: the first is a new message, and the records keeper can be seated in the second |
| [A new device, one writer and no witness](bugs/bug-045-restored-ward-needs-the-witness.md) | Sound while she alone is online. Asking others is a new request |
| [A call with no member online](bugs/bug-only-the-sender-could-state-a-call.md), [mutes](bugs/bug-old-mute-silences-an-unmuted-phone.md), [a copy of the share](bugs/bug-older-copy-takes-files-at-other-nodes.md), and [a full ward's keeper](bugs/bug-full-ward-has-no-keeper.md) | Each needs the message, object or rule that its page names |
| [A dead third](dead-third.md) | Sound for whole sites. For two nodes, the panel could hold the pledges |
| [A wait beside a dead witness](bugs/bug-silence-made-nodes-wait-for-a-dead-witness.md) | Sound if one of the other two restarts. After a long cut, a witness could name its process |

## Sound

| Issue | It rests on |
|---|---|
| [Nodes and witnesses are rolled back together](bugs/bug-026-rollback-without-witness.md) | Every disk is that of a power cut. The authority cannot help while chat must go on without it |
| [A backup by 0.3.0](bugs/bug-142-uncommitted-tail.md) | It does not say what was committed, and must open whole |
| [A hidden handover](bugs/bug-052-hidden-handover.md) or [revocation](bugs/bug-053-hidden-revocation.md) | The device reaches only the liar, and must work without the authority. The handover's two minutes are a choice of cost |
| [A member vouches for a thief](bugs/bug-055-modified-member.md) | One liar decides either way |
| [Rival admins](successors.md#rival-admins), and [a split by a restore](split-by-a-restore.md) | The shard cannot see who was an admin, and nothing online knows of the lost founding |
| [A lifted hold that the witnesses lost too](bugs/bug-lifted-hold-returned.md) | Nothing online differs from a hold that stands. Not lifting it again later is a choice |
| [One node closes a shard](bugs/bug-059-one-node-closes-a-shard.md) | Three replicas cannot outvote a liar |
| [A lone doubter waits](bugs/bug-039-devices-differ-on-an-old-part.md) | Either other course lets one member oust or leak |
| [A clock that is set back across a reboot](dates-in-doubt.md#the-clock-was-set-back-while-the-machine-was-off) | Once it has passed the time of writing, nothing shows it. To expire every send at a restart would lose them at each reload |
| [Two of a panel down, a disk of another `init`, a change of key with no majority, and a partition that moves](waits-and-losses-that-stay.md) | Each waits where going on could give a wrong answer. Only the arguments were read |
| [A keeper with no device](bugs/bug-new-corrected-keeper-loses-wards.md), and [a thief's root](root-key.md) | No device holds the keys, and the thief gave the device all that it knows |

## Fixed after a check

| Issue | The fix that had been overlooked |
|---|---|
| [A namesake who is invited by login](bugs/bug-new-staff-numbers-half-used.md) | `invite` refuses a known login without its staff number or the operator's word |
| [A suspended tab](bugs/bug-013-suspended-tab.md) | A hidden tab closes its store while idle. What is left, a tab that is stopped in mid-step, needs another store |
| [An honest erasure that no witness heard of](bugs/bug-honest-erasure-was-a-broken-link.md) | The leader lodges orders to erase |
| [A founder leaves out the order of service](bugs/bug-new-restore-forgets-seniority.md) | At level 3 the leader turns such a founding away |
