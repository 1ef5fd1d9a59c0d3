# The single changes of 0.2.0 to 0.5.0

They made the changelog 10,000 words long, and hid its upgrade steps. Each line is as it stood at its release.

## 0.5.0

- **Upgrades need no outage.** Servers are [replaced one at a time](../docs/upgrading.md), and can go back until you raise the feature level. A node that is stopped first moves its devices. A device that is too old says so and keeps what is unsent, and an open page updates itself.
- **It can replace a [pager](../docs/paging.md).** Every message can wake a closed phone. An urgent one keeps calling, shows how far it got, and can call a paging gateway. There are mutes, mentions, time off duty, rotas with times, withdrawals, team calls, notices, patients' tags and a screen lock.
- **Failures cost less.** Each device keeps a spare connection in another zone, and prefers its own site. Gateways keep sends through an election. A stuttering node is noticed sooner, and a send no longer waits behind a crowd that is catching up. Gateways log what late sends wait for.
- **The authority runs on [three hosts](../docs/authority-hosts.md),** in place of a standby. [Operators](../docs/operators.md) have scopes, and their acts are logged.
- **[The authority's key can be replaced](../docs/keys.md),** on the word of an offline root key. Devices, histories and exports stand. A new device fetches old revocations in a tenth of the bytes.
- **[Backups are continuous](../docs/buckets.md),** to S3 or a folder, and files can be kept there too.
- **Pushes are a third smaller,** and a ward's messages wait for no batch. A witness's heap no longer grows with its conversations. `cluster status` shows each shard's load, new groups avoid crowded ones, and shards are led from sites that are near another.
- **Laboratory results arrive over [HL7](../docs/hl7.md).** `pipe` can write to a login, list its conversations and follow them all.
- **A major incident no longer stops a busy ward.** In 0.4.0 one that fell behind could stay behind for good. Removals that queue now share one new key, and a phone on a mobile network loses fewer races.
- **Several witnesses cover for each other.** With two or more, every receipt has one behind it, and each conversation has two. Losing one stops no removal, hold or join, and with three no restart. A witness or a device notices a damaged log.
- **A restored ward gets back its members, rights and title,** in whatever order lost entries return. Holds and erasures outlast more restores. A ward that was continued twice says so, and `retire` ends one of the two.
- **The page shows no withdrawn dose as standing** in a search hit, a quotation, a translated page or after undo, and loses no keys at a restore. An urgent call stays in sight while its shard is closed. A shared PC keeps no typed recovery phrase.
- **Pushes survive** a dead connection, an ended subscription, a new authority and an outbound proxy.
- **Staff lists** heed a mark that someone has gone, and take no placeholder for a staff number. A changed login makes no leaver without `--new-logins`. `moved_from` and `replaces` carry sign-ins over to a provider's new address.
- **After a theft,** `authority confirm` vouches for a ward's heir, and `authority revoke --repeated` repeats a revocation that a restore lost.
- **Bots:** posts can carry extensions that older readers skip. JSON gains `may_be_urgent`, `incomplete`, `date_unchecked`, `crossed_erased` and `restored`. `lab_bot.py` follows a rotated file.

## 0.4.0

### Corrections, extracts and the page

- Corrections have a new payload type, `post/2`. Stored corrections read as before.
- Of a message's versions, the last that its author wrote stands, from whichever device, in whatever order they land, and across any number of restores. So `corrected_by` can be lower than `index`.
- A correction keeps the file, urgency and quotation of the version that stood, not of the one that it cites. In the page, a correction of an urgent message is always urgent.
- A reader that may lack a version says "may have been corrected" (`may_be_corrected` in JSON).
- JSON has `corrected_in`, `cites_in`, `replies_to` and `replies_in` where they apply. Text and transcripts name the part when a number counts in another.
- Going back to an earlier version's words is no longer refused as "changes nothing" while another version is pending, or is not yet on this device.
- A correction that would keep an erased file is refused. Attach the file again.
- What is unread from before a restore is crossed, and refuses a strict send.
- Extracts have format version 5. They list corrections in later parts and late cancellations. Older extracts still pass `audit`, and a 0.3.0 `audit` cannot read the new ones.
- The page shows a restored ward as one line, with one outbox and its drafts. Replies to old messages and corrections of them are written in the newest part.
- A message that waited for its file keeps its time of writing, and is marked as crossed if its author's later words overtook it. If a file is not saved, its words can be sent alone or edited, and the other files wait.
- Search hits, the list and begun replies show later corrections and cancellations. "Read by" keeps someone who was removed. The page does not jump to a new conversation while you type. Doses with an Arabic decimal mark, a middle dot or spaces stay whole in right-to-left text.
- A message that lands after its author's later words from another device is marked (`overtaken_by` in JSON). A caller's page learns of a handover at its next 5 s poll.
- A correction that overtakes an upload keeps the file that stands, until that upload lands.
- A transcript holds every part of a restored conversation, and says what it lacks. `export --transcript` and `--keys` exit with 4 while a key is missing.
- The export of a restored part goes on into every later part, and `audit` marks corrections across them. It prints one `SOUND` for each part. In JSON each message has `conversation`, and `corrected_in` where that applies. `Audit.SoundExport` has a third component, `successor`. Such a file needs this release's `audit`.
- `audit` marks what an author wrote before an undisclosed message as "may have been corrected".
- A conversation has no title on a device that lacks the key to its newest one.
- A search on a device that is offline or catching up says that it is incomplete.
- If the relay does not prove that a colleague's head, from before this device's checkpoint, is on its chain, the conversation is *behind* and sends wait.
- At a shared PC, a lock sends what was read and leaves a notice of any pending change. Signing out cancels what is unsent. A spare key that has been replaced still opens what it left there, for the sign-in that follows.
- An expired message that landed is marked "may have gone late". A demotion no longer reads as an addition.
- A shared PC deletes unsent text only when a sign-in shows that it is 30 days old, and locks when idle even if its clock is set back. It no longer calls a revoked spare key a silent authority.
- A broken link names the node that sent the entry.
- The page labels an unsent correction as one.
- A shared PC whose clock is fast no longer ends a sign-in early.
- Unsent text at a shared PC outlasts a crash of the browser, in a second sealed copy. A shared PC whose clock is slow signs in again once a sign-in has run out.
- An Enter that bounces after a correction does not send the draft beneath it.

### Commands, bots and the outbox

- `outbox --cancel` cancels before the device connects, so it can no longer send what it was to cancel.
- `outbox` lists, cancels and clears changes of members, titles, holds and orders to erase too (`"change": true` in JSON), and exits with 3 while a refused one has not been cleared. In Java they are `Conversation.unsentChanges()`. A change that expires, or lands although it was cancelled, leaves a notice.
- A refused id stays refused after `outbox --clear` or `Conversation.dismiss`.
- A title is checked with the relay before it is used. What is written by title in an outage is refused (`renamed`, a new `Refusal`) if that conversation turns out to have been renamed.
- **Bots:** a message that `pipe` has written out no longer counts as seen. Give each `send` the new field `seen`, the index of the last message that the program had taken in. A `reply` without it has seen all up to its original. Any other send without it is marked as crossing, or is refused if it is `strict`.
- **Bots:** `pipe` refuses a number where it wants words (quote it), a field that is given twice, `strict` with `feed`, and half a surrogate pair. The library refuses the last too.
- `pipe` answers a line that is too long or not UTF-8 with an `error`, and goes on. A send that is on disk never gets an `error`: if the pipe ends first its outcome is `pending`. Any `pending` outcome makes the exit status 4. If its device is revoked or stops, or its output is lost, `pipe` exits with 1; run it under something that restarts it.
- A `follow` outlasts an outage while it fetches history, and warns when its user is no longer a member. In Java, a reader that throws still gets the later messages, and an `Error` in a listener no longer hangs the device.
- `erase --keep-days` needs the authority, and erases only what is old by both its clock and this computer's. It exits with 4 if it lacks a key, or a part from before a restore.
- A command whose output could not be written exits with 1. `save` leaves a whole file or none, which only its owner can read. `save` and `acknowledge` say if the message has been corrected, and `saved_file` has `cautions`.
- With `--shared`, a send that has no receipt when the command ends is reported as of unknown fate. `--id` and `outbox` are refused there.
- A shared PC calls a message "Not sent" only once it can no longer land, and tells readers of a cancelled one that landed.
- A send that is cancelled in a restored conversation is refused only once its void is in the successor. A disk that is rolled back does not send again what had moved there.
- The remark on a cancelled or expired message is no longer lost with another send, and `pipe` posts it after a restart too.
- Someone whom two admins removed no longer counts as having left without answering. `MembershipChange` has `absent` and `leavers()`.
- A founding whose receipt was lost is no longer called refused after its ward has grown long, and a folder that this had stopped opens again.
- A new device does not list conversations that its user has left.
- A position of zero in XMP no longer refuses a file. Metadata between a JPEG's scans is removed. A BigTIFF, and a video with an Apple track of positions, are refused.
- `lab_bot.py` never posts a result after its amendment when it restarts or its file is rewritten. If the file loses a sample's last line, it tells the ward that the sample is uncertain. It keeps two more files, `POSITION_FILE.outcomes` and `.listed`. `LabResultsBot` skips a line that is not UTF-8.
- A send that is addressed by title before the device has caught up now carries that title. It is refused if the conversation has another, also behind a long backlog or after a restore, and a send by id is never refused for it. In Java, `Conversation.requiringTitle(title)` does that.
- A message that lands after its author's later words from another device is marked so even if it also crossed someone else's.
- A folder remembers every send id, not only those of 30 days. A damaged store is kept for 30 days by the authority's clock.
- A message whose file has been erased or discarded is refused as `FILE_GONE`, a new `Refusal`, and later ones go on.
- To `pipe`, only a new message starts a conversation with a `role`, and a `follow` waits for one. After a restore an index that fits several parts is refused: give the `conversation` that came with it. `OnCall.ownWith` finds that conversation and starts nothing.
- After a restore, `read --from` by title and `follow`'s `from` by role count in the oldest part. Give a part's id to count there. `read --follow` prints messages that are handed back late.
- A repeat under a known id needs neither the relay nor its file. A removal that waits for the witness holds up no later request of a `pipe`.
- `records hold` and `release` by title are refused if the conversation turns out to have been renamed.
- `MembershipChange` has `formerAdmins`.
- `lab_bot.py` waits for a stalled writer, asks about a result of unknown fate before it posts it anew, and gives a lost answer again. `seat_wards.py` goes on while the witness is down, and exits with 1.
- Every message that is refused as `OVER_BUDGET` is voided first.
- `seat_wards.py` knows curly apostrophes, and removes someone whose seat a restore had lost. It refuses a list with a row of too many or too few cells, a quoted cell that seems to hold other rows, two wards that differ only in case, or a half-empty row that would remove someone.
- **Scripts:** once `send`, `outbox` or a `read` without `--json` has answered the id of a part from before a restore with a later part's numbers, an index that fits both is refused by `send`, `acknowledge` and `save`. Give the later part's id, or add `--this-part`.
- **Scripts:** a name that is both a title and a role is refused, with both ids, if the message is urgent or you have written to that role.
- In the library, `last`, `crossedBy`, `overruled` and `explainOverruled` go on into the parts after a restore. `Overruled` has a new component, `part`. Commands tell of a message that went despite a cancellation in any part.
- A folder that was put back from a copy, and then meets a fork, no longer calls a saved message refused. In a forked conversation a send that had waited through a restart stays pending, where it was refused as `FORKED`.
- A send that meets a successor as it is written no longer claims to have seen it. With `--shared`, an index that fits two parts always needs its part's id or `--this-part`.
- `pipe`'s `status` and `members` wait for changes that an earlier run left pending.
- `lab_bot.py` posts a result that failed again after 30 s, and understands "result A1002?". `seat_wards.py` knows a ward in any case, and refuses a list with merged cells.
- A command on a computer whose clock is fast dates its message by the authority's. A device that doubts its clock holds its first message for up to 2 s. A waiting message keeps its date if the clock is set while its device runs.
- A change that adds a returner and removes someone else does both.

### Roles and wakings

- A caller and a role, or two colleagues, have one conversation however they race. A device that has just been opened catches up before it starts one.
- Only a new message starts a conversation with a role. To `read`, `acknowledge`, `send --correct` and the rest, a role's name means the conversation that you have with it. If there are several, they list the ids.
- Any member's device lets a rota's newcomer in to open calls, unasked.
- An urgent message wakes its readers even if its sender goes offline before the receipt, 15 s later. It waits for the authority for up to a second before it leaves, and a waking can be needless. The authority now chooses which holder to wake.
- An urgent reply goes on calling its recipient when its author leaves the rota. A correction of an unanswered call goes on calling the backup. A call that is overdue when a vacant role is taken goes on to the backup.
- Someone who is put back on a rota is not its holder or backup until the next handover. Such a rota has a new form.
- "Ward 1.1" and "Ward 11" are two roles. If two were merged, load the rota file again.
- More timetables are refused as rota files, such as those with "Date from" or "Backup login", or any column of dates.
- A call follows its corrections. One that only keeps its urgency wakes its readers and goes on to the backup, none starts the patience again, and one that is answered after a restore goes no further. Whoever is given a role is woken for an open call.
- A call from a device with a slow clock still goes on to the backup. A call stays with the holder if its caller leaves.
- A member of a role's part from before a restore gets its keys even if she has since come off the rota.
- The witness passes handovers on, so a relay cannot hide one while it is up. Of two who take a role at once, the loser is told who has it. A role's record says where a restore has left a gap.
- A standby keeps open calls and armed wakings, so a takeover no longer loses them.
- A correction of a call that has gone on to the backup calls the backup too, for a reader who began after the call and after a restore. One that only keeps an urgency wakes its readers even if its sender goes offline before the receipt. A correction that is not urgent waits for its device to catch up.
- Wakings past 60 a minute wait at the authority, so they go even if their sender ends. A push that has yet to go outlasts a restart, in `owed/`, and has its own two minutes of tries.
- A caller's acknowledgement of her own call no longer keeps the backup asleep. A browser that has joined again is woken.
- An urgent message from someone on a rota whom the role's caller made an admin calls that caller too.
- The backup's phone is woken even if another device of hers is running.
- A new role that differs from another only by brackets or such signs is refused, as is a rota file with two columns of roles or of logins. Edit the file.

### Keys and records

- An order to erase is shown in `read`, the page, transcripts and audits, and the keeper's device gives a notice of it. `MembershipChange.Cause` gains `ERASURE`, `EARLIER_ERASURE` and `EXEMPTION`, and `Notice.Kind` gains `ERASURE`: a `switch` without a default needs the new cases.
- `records find` fetches what it needs, and names the conversations that it cannot rule out, with exit status 4. `findRecords` includes them, and `searchRecords` gives them apart.
- A lost key no longer blocks every extract. A message without its key is included undisclosed, and `records extract` then exits with 4.
- A former member's export is refused if messages were erased after the removal, since it would audit as a broken link. A former member's new device marks disowned messages.
- When the records policy narrows to wards, the keeper leaves each chat, by a new warrant (6) that earlier releases cannot read. If you narrowed it under 0.3.0, name the keeper once more after upgrading all devices. Naming the keeper again also confirms a seat that a revoked device gave.
- The Python verifier marks disowned messages.
- A new recovery phrase replaces a retired one only once it is shown to open all that the old one did. Until then both work: run `recover` with the old phrase. `spare-key` prints the phrase before it replaces any, and `--json` and `SpareKeys.Added` have a new count, `kept`. The library has `certifySpareKey`, `stockSpareKey` and `adoptSpareKey`.
- Each of a user's devices keeps her spare keys supplied, also after a restore. A chain in which a keyless device opened an epoch is mended by the first member's device that has the older keys. After upgrading, let each device run once while online.
- A replaced records keeper hands its keys to the next, so keep its device online until the new keeper reads everything. With `keeper --none`, a keeper who is a ward's last member stays. A shard takes a former member's grant if it is for the present keeper.
- The witness now records each conversation's head at a revocation, so a revoked device's honest last messages and changes stand whoever was online, and a new device doubts a late addition. Nodes keep a second connection to each witness. Revocations from before the upgrade keep the old rule.
- Stored keyrings and rosters have new fields. Those of earlier releases are read as they are.
- A recovery phrase no longer loses history if a node was down or restarted around the time that its user's phone was revoked. It also opens conversations that its user has left.
- Every earlier records keeper's device gives its keys to the keeper of the day. A keeper who is a ward's last member gives way only to one who has a device. A replaced keeper whom a modified device seats gets no key.
- A device tells the witness each head that it signs, so its last messages stand even if the relay is down at its revocation. Nodes keep a signed copy of the witness's datings in `data/datings`.
- While the witness is down, a new device gives no key to someone whom a revoked device added and for whom nobody has vouched. Its status waits for `WITNESS`.
- A device that joins at a checkpoint shows nothing until it has verified the roster, if a device was ever revoked there.
- An heir who follows a thief's removal can add the ousted admin again with `--admin`, and she then confirms the heir.
- A device erases bodies only once two weeks have passed by the authority's signed time.
- A lost phone's last messages stand even if the witness was down, or without its disk, when it was revoked. Protocol: the authority countersigns the nodes' heads.
- A restore no longer puts the keeper out of a held chat, or of a group that has shrunk to two.
- A leaver is dropped from an untitled group that has shrunk to two, and a returner can be added at once. `records find` calls an old part held only while its ward is.
- A sender is no longer told that someone who has returned has left.

### Identity

- A staff list, or a row, without a staff number is refused. Upgrade step: add the column, name it with `--number-column`, or give `--without-numbers`.
- A staff list in which an open quote may have swallowed rows is refused, with the line. Names whose accents differ are now two names, unless one has none.
- The authority confirms a change only once a node or a witness has copied it. If none reaches it, changes are refused. A revocation is stored, and the command exits with 4: repeat it.
- `sync` and `invite --out` keep their file when the answer is lost, exit with 4, and can be run again as they were. So can `revoke`.
- Nodes admit only devices that the directory lists, and the authority only listed devices and operators. Upgrade step: a device that a restore or takeover left unlisted needs `enroll --again`, or a new link in the same browser. It keeps all that it holds.
- `revoke --certificate` takes a retired spare key, and the whole id of a certificate that the directory has lost.
- After every copy of the directory is lost, devices hand back the revocations that the backup lacks, and go on. A server whose copy has branched hands it back and follows again.
- An invitation works only if the directory recorded it, so one that a restore lost must be made again. A sign-in that a restart of the authority interrupts must be repeated.
- Nobody can sign in as a service. Only `revoke --invitations` unties a login from its account; a new name or leaving no longer does.
- Someone who returns stays in a chat that later becomes a ward. Protocol: a members entry may settle a member's departure.
- A device whose nodes have all been replaced asks the authority for the new ones. Keep `relays` in `authority.toml` current.
- A browser certificate is served only with its own key. The authority starts after a torn last write, and a node after damage to the start of its `directory`.
- Closed phones are still woken after a takeover or a restore: the directory keeps their subscriptions, sealed. An existing one is copied there when its page is next opened on a new day.
- A node that cannot store a revocation acts on it, is not ready, and sends its devices to others.
- A device needs a sign-in or an invitation to revoke another, or a spare key. In its first ten minutes it needs neither for an earlier device or a spare key. Upgrade step: give `devices --revoke` `--sign-in` or `--invitation`, or call `Device.revoke(id, invitation)`.
- The directory has new fields.
- After every copy of the directory is restored, a rota, handover or keeper that you give afterwards outranks what the backup lacks. Devices hand back those that nothing has replaced, and disown what a stolen device wrote while its revocation was lost. An old departure no longer revokes someone who has since returned.
- Format: serials are times, each rota and policy adds a supersession to the revocation list, handovers have a serial, and directory records are dated and sealed.
- A server's copy that has branched also hands back ties to accounts, staff numbers, names, service marks, returns, cancelled invitations and push subscriptions.
- Someone who has a spare key needs an invitation to make another at a shared PC.
- `sync` refuses to revoke someone whose row a stray quote has swallowed, however short the rows.
- A device whose revocation list is 20 minutes old asks the authority for it.
- After the authority is restored, repeating a leaver no longer brings back an older rota or keeper, and someone who left and returned stays on the staff. Format: the revocation list records returns.
- A shard's leader takes nothing from a device that it knows to be revoked, even through a gateway that has not heard.
- Someone who has returned can be added as an admin at once. A plain `add` does not bring back the rights that they had before they left.

### Restores

- Revoking a node's key now stops only what it signs from then on. A closed shard takes entries back under its receipts, quiet wards get new receipts, and the witness keeps evidence. `audit` accepts evidence and exports under a revoked key, says so on stderr, and adds `revoked_nodes` to its JSON; it used to exit with 1.
- A removal, a demotion, a legal hold or an order to erase is in force once it is saved, but settles only once the witness keeps it. While no witness answers, `Send.settled()` waits, `waitingFor` has `RECORD`, and the command exits with 4. `Device.outcome(id)` shows it as saved meanwhile. Back up after the upgrade, since holds from before the upgrade do not reach it.
- A successor that an admin founds keeps the legal hold. A second `continue` is refused and names the first; of two at once, the second is refused with `CONTINUED`.
- `continue` is refused in a closed shard, where the page no longer offers it and `waitingFor` has `OPERATOR`: run `chainmail cluster resume`. A ward that was continued by hand before gets no second successor, and sends to its old id are refused with `CONTINUED`.
- The records keeper can found a restored ward's successor, so a hold does not wait for someone else to write. A successor's first message waits for the witness, and a second restore no longer leads to two successors.
- Format: a founding has four new forms.
- After a restore, what the relay refuses is offered again until it is taken. Former members hand back files and keys, erased messages no longer block later ones, and a message waits until its file is in the successor.
- A device keeps the files that it sent for 35 days, and no longer only the last 64 MiB. Allow disk space for that on bots that send many.
- A device erases its own copies only after the witness has said that it knows of no hold.
- An heir can erase the part from before a restore. A change of keeper founds the successor of a quiet restored ward, so the new keeper is seated and finds it.
- `read` exits with 4 if any part that it shows lacks entries.
- A node that comes back after `cluster resume` takes no shard off the map. A successors' shard that a second restore makes again is closed, and not reopened empty. `resume --at` takes a list.
- Whoever is added after a restore, by an admin, a rota or as the new records keeper, reads what came before it. For a ward that went on under an earlier release, a member's device that has the old keys must be online once after the addition.
- A send from someone whose removal was lost is refused with `NOT_A_MEMBER`. So, after 45 s, is one from someone whom the successor leaves out.
- While the witness is down, a new device sends in a restored ward if its user was added later, or if that user or two founding members have written there.
- `continue` is done only once the witness keeps it, and exits with 4 until then. A later restore no longer gives that ward a second successor.
- If a modified device founds a successor with the wrong members, the first admin who sends founds another.
- A hold that was lifted no longer forbids erasure after a second restore.
- A file is handed back even if older messages have been erased, and again if the closed shard goes over to a later backup.
- Before a device first reads from a closed shard, it gives the shard the orders to erase that the witness keeps, and waits up to 3 s for that. An order to erase an earlier part settles only once the witness keeps it.
- A device keeps its copies if the author of an order to erase is no longer an admin.
- After a node's key is revoked, devices renew the receipts of quiet wards by themselves.
- A device whose witnesses do not answer asks the authority for the present list, so a witness can be moved, replaced or taken off it.
- If a restore loses someone's leaving of a role's conversation, the rota's seat for that person stands.
- Someone who is put back in a ward after a restore no longer sees honest messages marked as from a revoked device, nor a false alarm over an erasure.
- An urgent message that had not yet left when its device stopped goes on after a restore.
- Erased messages stay erased through a restore that also lost the lifting of a hold, or the eraser's appointment. An heir who was added after a restore can erase the earlier part.
- A ward keeps its title if the first to write after a restore cannot read it, and a rename that the restore lost is made again. `continue` is refused on a device that cannot read the title. Format: a successor's title can stand for that of the part before.
- Someone who is added after a restore can use the ward's old id. Someone who was removed and added again after the backup is put back, and a returner stays in a chat that a repeated change makes a ward.
- A device that lacks the first key no longer takes a ward of two for a chat, and starts no second chat after a restore.
- A file that was handed back is offered again after a late backup, even if its holder was offline then.
- After two or more restores, a new message no longer overtakes one that its device had queued before them. The sends of someone whose return to a ward a restore lost are refused after 15 s.
- A promotion that a restore lost is not made again if the witness shows a later demotion.
- An addition, a promotion or a rename that is made again after a restore yields to a later change that comes back. A seat that an admin gave anew without knowing of that change, or under 0.3.0, must be given again.
- A lost addition is made again for someone who had left and returned, and after two restores. It is not made for someone who has since left the hospital.
- A backup that is given to a node after a second `cluster init` closes its shard, however much the new cluster has logged. It could be overwritten.
- After two restores, a newcomer's ward does not stay untitled.
- A call to a role, or a message in a chat, waits in its conversation until `cluster resume`. It used to fail, and a restore could start a second conversation with a role.
- Sends under a restored ward's old and new ids land in the order in which they were queued, even on a device that has yet to fetch the ward. A `DeviceStore` of your own needs the new method `pendingInAny`.

### Servers

- A snapshot's records are checked before it is kept, copied, loaded or backed up, so damage stays on the disk where it happened. A store that has lost earlier writes is rebuilt.
- After a majority of a shard's replicas restart, and at `cluster init`, the shard waits until every witness has answered, and no longer for 5 s. `cluster status` names it (`waits_for` in JSON). **Upgrade step:** take any witness that no longer runs off the authority's list, or start an empty one in its place.
- A node's process that hung and was replaced under its name is refused if it wakes. Nodes keep a new file, `runs`. A node cannot go back to 0.3.0 while its peers keep that file.
- A drain ends only once the new replica has caught up. No replica moves to a node that lacks room (`lacks_room` in JSON), and a returning node with no room for a second copy drops its old files once the others are a majority.
- A shard elects a leader however far one replica is ahead.
- `cluster backup` is refused if a replica has not caught up with a leader, or if the backup would not fit above the floor of free space. A failed backup leaves nothing behind.
- `cluster status` says `DISK FULL` when a shard would refuse a send, and asks other nodes before it calls the cluster unavailable. Commands that watch the cluster, `status --settled` among them, keep asking through an outage until their time is up.
- A closed shard drops a log's end that was probably never committed. A backup or an abandoned node that comes with more than the shard closed with is followed before `cluster resume`, and set aside after it, unless the shard closed empty. Backups from before a drain elect a leader. Delete a closed shard's `shard-N.damaged` yourself.
- A witness with damaged files moves them to `heads.damaged-N` and starts empty. Positions that a node lodged still count after its key is revoked.
- A server whose log is not being read drops lines, and goes on. Native libraries go to `~/.cache/chainmail` if the temporary folder is noexec, and those of killed processes are deleted.
- No node is called slow in its first 20 s, or beside just one other while a third is down or starting.
- A receipt waits until a witness has the shard's position, so a snapshot from the last instant before a crash is noticed. That adds a round trip, so keep a witness near the nodes. One that is down, or a second late, is not waited for.
- Replicas that are resumed from snapshots with their memory close the shard once they reach a witness again.
- A witness keeps the nodes' positions in `positions/`, twice, and moves those of 0.3.0 there.
- A closed shard is given the entries, keys and files that its nodes' `shard-N.damaged` folders hold and it lacks. A replica that missed a second restore no longer overrules it.
- A host that was replaced and is then rebooted does not take its name back. An old disk at a new address needs `cluster add`.
- A replica whose old disk shuns the only other survivor serves with it.
- Uploads that no message cites are discarded only when both the node's clock and the authority's say that 30 days have passed.
- A node is not called slow while it takes an operator's bulk load.
- A node that returns to a closed shard waits for the witnesses before it joins.
- Placement no longer sticks after a second restore. A node that was drained while away keeps a replica of a shard that was restored meanwhile.
- After every disk is lost, `cluster init` closes the shards that the witnesses knew, whatever its settings. A backup that holds more than a newly created shard closes it too. A rollback to just before a replica moved is noticed.
- `cluster resume` repeats the notices of closed shards, so that one that was restored again is handed back everything.
- Devices and nodes hear nothing from a witness whose key is revoked. It says so at `/ready` and in `cluster status`.
- Snapshots from before a second `cluster init` close their shard. `cluster resume` waits for the shards' leaders.
- `cluster status` does not say Healthy while a node that missed a restore has yet to hear from its leaders.
- A witness that is added is refilled for quiet conversations too. A restore could undo a removal in one.
- A kill and then a power cut cannot lose a file of entries that was being rewritten.
- A node that returns with a disk from before a second `cluster init` is refilled, and keeps its old files in `shard-N.other-T`.

### Slow links, races and browsers

- A device on a slow link catches up, and sends and fetches files, down to about 50 kbit/s. Protocol: a server cuts a browser's frames into pieces, and a gateway says when a long frame is arriving.
- Old history is fetched in pages that suit the link, so a send does not wait behind it.
- Frequent removals no longer keep a distant device out. A removal can wait up to 8 s for one that they have starved. A device up to 5 s away gets turns in a busy ward.
- A change that removes one person and adds another is no longer refused because a rival has just removed the second.
- A clock that is set right while the authority is away loses its correction.
- A browser works with up to 64 KiB of other sites' cookies. One that was short of room at its first invitation can join later, and one whose database is damaged says so and can join again.
- A shared PC's browser saves no typed field and no name, and reloading any of its tabs locks it.
- `bench` counts a change of members that never ends as a violation, `unfinished_changes`.
- Removals that queue in a busy ward land sooner. `bench` lists refused changes in a row of their own.

## 0.3.0

### Security

- Fixed: after a restore a removed member could read on, a removed or demoted admin could take the successor over, and a legal hold lapsed.
- Fixed: a send that went ahead of a backlog could be sealed for someone who was shown as removed.
- Fixed: a revoked device could bring in readers by seating an on-call role, making an heir, or opening a chat to the records keeper.
- Fixed: a member with two sign-ins at shared PCs could make the relay commit an invalid entry, which halted the conversation. One that this has already hit is not repaired.
- Revoking a device retires its user's [spare keys](../docs/identity.md#a-lost-phone). Signing out of a shared PC ends the session at the provider.
- After its first hour, a device can retire its user's last spare key, but cannot delete the history which that opens.
- A damaged replica's files are deleted once it has been refilled, and a device's damaged store after 30 days.
- A shard with a majority of its disks rolled back to a snapshot [learns that from the witnesses](../docs/replication.md#when-every-disk-is-old), and closes.

### Messages and people

- After a [restore](../docs/restore.md) every member sees one order, and `erase` reaches what came before it. A message that 0.2.0 put on both chains is shown in both.
- Fixed: on a slow link, a file could be asked for again and again, and never arrive.
- A message that is handed back only after its ward has gone on carries a warning.
- Fixed: a restore that was announced while the authority's clock was ahead hid a later one. Messages that are handed back after an erasure are now cleared from the relay's disk too, and so are files that were handed back.
- Fixed: after a restore, `--json` and `pipe` named the old part for a send that landed in the successor, and a new device could fail to hand an entry back.
- Fixed: after a restore, a ward could stop for good, a newcomer could be left without keys, and a clock that went back could reorder sends.
- Fixed: a crash after a rota's addition or a hold made a device refuse its sends, and a records keeper whom a doubted admin had seated got no keys.
- Fixed: newcomers, new devices and waking phones saw old messages dated now. Devices and nodes also recover by themselves once a wrong clock at the authority is corrected.
- An urgent message names whoever left without answering. Someone who writes where nobody can receive it is told so, and a backup who comes back to an overdue message is called at once.
- Removing a member no longer stops a large ward, because the removal and the next key land together.
- An extract includes erased messages that may be of its dates, and `audit --messages` marks corrected and cancelled ones. That includes a message that was corrected after those dates, so auditing a new extract needs this release.
- Bots can be [service accounts](../docs/identity.md#service-accounts), which are never taken for leavers or made heirs. `authority list` finds people by name.
- `add` and `remove` take several people. `pipe` can found conversations and change their members, and `examples/seat_wards.py` keeps wards in step with a staff list.
- Fixed: a pause of the process counted against `--wait`, and could end a follow.
- Fixed: after a restore, `read --follow` could stay in the closed part while another command used the same device.

### The page

- Drafts and unsent messages outlast reloads, uploads and the locking of a shared PC. Tabs share their drafts, and a text no longer waits behind a file.
- Pushes are encrypted, and a failed one is logged and alerted. A second urgent push sounds, and a phone whose subscription ends says so.
- Signing in understands Entra's and Okta's tokens, and 1Password's passkeys are accepted. A recovery phrase is shown before its key is made.
- The page offers a new release, and follows a change of time zone.
- Fixed: a browser with a send waiting could spin for ever after a restore.

### Servers

- Deliveries are quicker, because a message waits only twice in the relay. Handshakes run on threads of their own.
- A node takes its whole heap as it starts, so that rising load no longer stalls it on a virtual machine. With the service unit that is half of its host's memory.
- Witnesses keep conversations in memory, and have their own threads for handshakes. Each converts its store at its first start, in about 12 s for a million conversations. [Sizing](../docs/sizing.md) gives their heap.
- Stores keep entries in append-only files and conversations in memory, and spend less on each message. Erasing copies only the files that hold the erased bodies.
- A [slow node](../docs/replication.md#slow-nodes) hands over its shards and sends its devices to other gateways. `cluster status` and `chainmail_node_slow` name it.
- There are alerts for slow delivery, turned-away requests, refused writes and failed pushes, and a Grafana dashboard. New histograms are
  `chainmail_frame_to_commit_seconds`, `chainmail_frame_to_write_seconds` and `chainmail_queue_wait_seconds`, and every metric has help text.
- A server is reached at any of its name's addresses, and IPv6 hosts work. `CHAINMAIL_AUTHORITY` takes several addresses.
- `page check`, signing in and the authority trust the system's certificate authorities, or those in `SSL_CERT_FILE`.
- On the wire, the frame `MoveOn` is new and the field `Append.patient` is gone.

### Tools

- `./chainmail test` installs what it needs, or names at once all that is missing.
- `bench` has `--browsers`, `--keep-hot` and `--slow-at`, reports where the nodes spent their time, and refuses a starved machine. Its report no longer has `disk_bytes_per_message`, which was noise.
  Its generator is cheaper, so compare its p99 with older reports with care.
- `sim` also draws restores, roles, holds, sign-ins and dishonest members, so a seed gives another run than in 0.2.0.
- The archive has the examples, and the manual has a page on [sizing and sites](../docs/sizing.md).

## 0.2.0

### Security

- Fixed: a relay and a removed member could get the current key from a new device. Changes of members now form a
  [chain of their own](../docs/roster.md), which a joiner verifies before it sends or passes on a key.
- Fixed: a revoked device kept its powers until someone next sent. Members now agree on a cut-off. Later messages
  are marked, and whoever it seated later gets no key until an admin confirms them.
- Fixed: a removed member could read the successor after a restore, and any member could retitle a ward for new devices.
- `compare` settles a fork between devices that joined at different checkpoints, or says at once why it cannot.
- Users are told of each new device in their name. A revoked device's wrapped keys leave the relay. A changed passphrase replaces the store's key.
- Fixed: erased bodies were served until a replica had caught up with the order, and came back for good with a restored backup.
- Fixed: one device could fill every replica's disk, and tiny fragments, unfinished messages and silent sockets could exhaust a server. All now have [bounds](../docs/limits.md).

### Joining

- A [browser is a full device](../docs/browser.md): it joins by a link or a QR code, installs to the home screen and opens offline.
  Building its page needs `npm`.
- Servers accept [browsers](../docs/operations.md#browsers), directly or through a proxy. With `page` set, a CSV file of invitations has a fifth column, `link`.
- Staff can enrol by [signing in](../docs/identity.md#signing-in) with the hospital's OpenID Connect provider.
- A [spare key](../docs/identity.md#a-lost-phone), which is a passkey or a phrase, gives a new phone its history with every colleague
  offline, and lets its user work at [shared PCs](../docs/identity.md#shared-pcs).
- A new device fetches its most recently active conversations first, and `enroll` asks for their keys at once.
- An urgent message wakes phones by Web Push. Let devices reach the authority, and the authority reach the push services.

### Messages and people

- Leavers drop out of their wards, and a ward with no admin left [gets an heir](../docs/wards.md), even one orphaned under 0.1.0. Admins can rename a ward.
- [On-call roles](../docs/on-call.md), with signed handovers. An unanswered urgent message goes on to the backup.
- A [records keeper](../docs/records.md), legal holds, and extracts of dates with their files, which `audit` verifies.
- After a restore, `cluster resume` is all that it takes: devices [hand back what the backup lacks and carry on](../docs/restore.md).
  For that each keeps up to 96 MiB of its newest files.
- Only what was on screen counts as read. The page, the command line and the library share [one set of rules](../docs/messages.md) for reading, corrections, urgency, time and search.
- A send no longer waits for a long backlog in its conversation.
- Photos, GIFs and videos lose their [hidden metadata](../docs/messages.md#photos). Drafts and their files outlast a restart. A damaged store is set aside and rebuilt.
- `authority sync` applies a whole staff list. People and devices can be listed, and users can revoke their own devices.
  Namesakes and leavers are marked, and someone who has not yet enrolled can be written to.
- `send` takes `--urgent`, `--file`, `--reply`, `--correct` and `--feed`, and `pipe` serves [bots](../docs/bots.md) in any language.
- Fixed: a correction could be sent for the wrong message, and a withdrawn dose could look current.
- Fixed: right-to-left text could reorder a dose, and a wrong clock could hide an urgent message.
- Fixed: a message that was erased before its sender had the receipt was sent again, or called refused.
- Fixed: a device that first connected after thousands of messages announced only the last few hundred, and one whose link stalled could announce a message without its text.

### Relay and witness

- Stores, gateways and witnesses take less CPU, and messages less disk. For that a busy shard gathers messages for 12 ms where it took 5, which makes the median delivery a few milliseconds later.
- A busy shard replaces a frozen or unplugged leader after 0.1 s of silence, where it waited 0.8 s.
- Stores [restart sooner](restarting.md) after a loss of power, and `cluster status` shows a replica as behind until it has caught up.
- A returning device is told only what changed, by the relay and by the witness. No send waits for a crowd of such devices.
- `chainmail tune` records start-up caches, with which nodes and witnesses serve sooner.
- New defaults: a node outside its service unit may take up to 6 GiB of heap, where it was 3. A witness starts with its whole heap,
  a quarter of the memory up to 3 GiB. `gateway_threads` is at least 4.
- Fixed: a node met a corrupt heap under generational Shenandoah on Java 25.0.3. Nodes now run without generations.
- Fixed: while one replica was dead, restarting a second stopped the shard until the first returned. It now
  [serves again](../docs/operations.md#repair) by itself, or after the new `cluster abandon NODE`.
- Fixed: a surge made saves fall, and slow devices' repeats slowed everyone. Requests now [wait at the gateway](../docs/architecture.md#overload), and pushes share packets when its network is full.
- Fixed: a device 400 ms away waited 23 s in a busy ward. It now gets a turn within about a second. For that, distant members can [hold a ward up](../docs/contention.md#limits).
- Fixed: a relay that was short of CPU blamed senders for its own delay, a race on a busy link was signed again and again, and a large ward stood still after many a removal.
- Fixed: one feed's backlog stayed seconds behind long after its spike, and a store's small files piled up for ever.

### Tools

- `sim` runs devices and servers in one thread under faults and lies, and [replays any run](../docs/fault-testing.md#simulation) from its seed.
- `bench` judges by chain index, runs some devices in full, adds `--reading`, and says when it measured its own generator.
  It, `chaos` and `demo` are in a jar of their own.
