# What 0.2.0 to 0.4.0 changed for scripts and programs

Read each release that your program passes. The [changelog](../CHANGELOG.md) has the steps for servers, and later releases.

## 0.4.0

| Change | What to do |
|---|---|
| A message that `pipe` has written out no longer counts as seen | Give each `send` the index of the last message that the program took in, as `seen`. Otherwise it is marked as crossing, or refused if it is `strict` |
| `pipe` refuses a number where it wants words, a repeated field, `strict` with `feed`, and half a surrogate pair | Mend the request |
| `pipe` exits with 4 if an outcome is `pending`, and with 1 if its device stops or its output is lost | Run it under something that restarts it |
| A removal, demotion, hold, order to erase or `continue` settles only once a witness keeps it. `read`, `export`, `erase` and `records` say when they lack something | Treat exit status 4 as "not yet" |
| The authority confirms a change only once a node or a witness has copied it | After exit status 4, repeat `revoke`, `sync` or `invite --out` |
| `outbox` also lists changes of members, and exits with 3 until a refused one is cleared. A refused id stays refused | Look for `"change": true`, and send again under a new id |
| With `--shared`, `--id` and `outbox` are refused | Use a device that has a folder |
| After a restore, an index that fits two parts of a conversation is refused, and `read --from` by title counts in the oldest part | Give the part's id, or `--this-part` |
| Only a new message starts a conversation with a role. A name that is both a title and a role can be refused | Give the id |
| The last version that an author wrote stands, so `corrected_by` can be lower than `index` | Do not assume an order |
| Extracts have format 5, and an export holds every later part | Use this release's `audit` |
| `audit` accepts evidence under a node's revoked key, where it exited with 1 | Read `revoked_nodes` |
| Revoking another device or a spare key needs a sign-in or an invitation | Add `--sign-in` or `--invitation`, or call `Device.revoke(id, invitation)` |
| Only devices that the directory lists are admitted | One that a restore or takeover left out needs `enroll --again`, or a new link in the same browser |
| "Ward 1.1" and "Ward 11" are two roles. A rota file with dates, or two columns of roles or logins, is refused | Edit the file, and load it again |
| The keeper leaves chats when the records policy narrows to wards | If you narrowed it under 0.3.0, name the keeper again once all devices are upgraded |
| A device keeps the files that it sent for 35 days | Allow disk space on bots that send many |
| Java: `Refusal`, `Notice.Kind` and `MembershipChange.Cause` have more cases, and `MembershipChange`, `Overruled` and `Audit.SoundExport` more components. `DeviceStore` has `pendingInAny` | Follow the compiler |

## 0.3.0

| Change | Gain | What to do |
|---|---|---|
| `Message.atMillis()`, and `time` in `read --json` and `pipe`, are always the time of writing | A message has one time on every device | Read a late message's arrival from `arrivedAtMillis()` or `arrived` |
| A message whose key comes late is given again: as `DeviceListener.onUnlocked`, an `unlocked` event from `pipe`, or a second line from `read --follow` | A bot no longer misses it | Accept the new event |
| After a restore, a send that may have reached the old chain stays pending, with `unknown` or `fate_unknown` set | Every member sees one order | If the message must not be lost, send it again under a new id |
| A send waits for its conversation's backlog again | Nothing is sealed for a removed member | Allow for `Status.Wait.BACKLOG` and `WITNESS` in any `switch` |
| `Outcome.Pending`, `Acknowledgements`, `Audience` and `MembershipChange` have new components | They tell of unknown fates, and of who was not reached | Compile again, and mend record patterns |
| The classes of the `frames` module, such as `TrustAnchor`, `ServerRole` and `Invitation`, moved from `org.chainmail.wire` to `org.chainmail.frames` | No package is split across jars | Change the import. The manual showed none of them |
| `Heads`, `Colleagues`, `OnCall` and `Letter` moved to `org.chainmail.client`, `Exports` and `Carrier` to `.content`, `Legible` to `.text`, `Aead` and `Entropy` to `.primitives`, and `SqliteStore` to `.sqlite` | Only `org.chainmail.client` and its `content` are still in two jars | Change the import. The manual showed none of their packages |
| `send --correct` and `Content.correcting` keep the original's file, and a correction that changes nothing is refused | Mending a caption keeps the photo | To withdraw the file, use `citing(Citation.of(CORRECTION, original))` |
| Devices erase their own copies two to four weeks after an admin's order to erase. The first such order also covers what earlier ones named | Retention reaches phones and PCs | Export first whatever must outlast it |
| A file such as a PDF is refused if a photo in it has a position | It no longer gives away where it was taken | Remove the position |
| A handover keeps the role's backup | A role is not left without one | Clear it with `oncall --no-backup` |
| Taking a role within a minute of someone else is refused at first | The second person is told | Repeat the command, or call `OnCall.handOver(Duty, …)` |
| A rota file with dates, times, or columns such as From, To or Backup is refused | They were silently ignored | Remove those columns |
| A staff list's column of staff numbers binds each login to its number | A login cannot pass to a namesake | Expect the first `sync` to show everyone as `numbered` |
| An invitation, or a sign-in at the provider, lets in one shared PC | It cannot be used again by someone else | Get one for each sign-in |
| `cluster status` says "Serving", not "Healthy", while nodes cannot follow the authority. It can say "SLOW NODE", and says "DATA LOST" only until `cluster resume` | It claims no more than it knows, and a finished restore pages nobody | Use `--json`, which gains `not_following` and `awaits_resume` |
| Text for terminals and transcripts has a U+200E before a dose that follows right-to-left writing | The dose keeps its order | Parse JSON, which is unchanged |
| `Device.wakeThrough` takes the subscription's keys | Pushes are encrypted | Pass them |
| A new cluster with up to six nodes that store has one shard for every three, where it had one for each | Less processor time | Pass `--shards` for another number |
| `lab_bot.py` watches its file, and posts a result that comes back after an amendment | No result is skipped | Start it on an empty results file, or it posts the old results once more |
| `bench` exits with 1 if a delivery never came although the generator kept up | A loss cannot pass unseen | When overloading on purpose, read `violations` in the JSON |
| The workloads `four-faults`, `quiet-storm-surge`, `shift-then-faults` and `shift-then-surge` are gone | They only joined others | Run their parts |

## 0.2.0

| Change | Gain | What to do |
|---|---|---|
| `read` prints marks after the sender's name | A withdrawn dose cannot pass for a current one | Parse `read --json`, which only gains fields |
| A leaver is removed from wards, and a `MembershipChange` can be a renaming or a hold, or come from any member | Wards outlive their admins | Read its `cause()`. Add someone who returns to their wards again |
| `Message.text()` also gives urgent messages, corrections and captions, with their marks | A bot no longer misses them | Use `content()` for the parts |
| A device seals nothing on a revocation list over 24 hours old | A revocation cannot stay hidden | Run a witness, or set `CHAINMAIL_MAX_REVOCATION_HOURS` |
| `export --keys` holds only the keys of the exported messages | It opens no later ones | Export again for later messages |
| `invite` refuses a known login under another name | A newcomer cannot inherit someone's conversations | Pass `--renamed` |
| The last admin cannot leave or step down | A ward is not orphaned by accident | Appoint another first |
| `continue` refuses a conversation that is in order | No second, writable ward | Use `new` |
| `read` and `status` exit with 4 if entries are missing or the conversation waits for a successor | Nothing false is called confirmed | Treat 4 as "not up to date" |
| Each user has a [budget of disk space](../docs/limits.md#disk-space) | One sender cannot fill the cluster | Raise it for a large feed |
| The library's values are in a second jar, `chainmail-device`, and `Content.sendTo` and `Attachment` take a `Carrier`, which a `Conversation` is | One device for Java, the browser and the simulation | Compile again. Maven brings the jar |
| `ConversationId.slot()` is `shard()`, `Heads.paste` gives a `Compared`, `Confirmation` says when the colleague signed, and `Transcript.write` takes the device | One word for one thing; a comparison names the colleague | Follow the compiler. The manual showed none of these |
| A send that is cancelled offline stays pending until the device is online, and `settled()` gives `Pending` if the outcome can never be known | `Refused` holds through a rollback of the disk, and for a copy that meets an erased message | Do not wait offline for a cancellation. Treat `Pending` as before |
| `Device`, `Conversation` and `Send` are final classes, and `putDraftChunk`, which only `Attachment.upload` needed, is gone | Each call is declared once | Compile again. A test that implemented one can use a device with a `MemoryStore` |
| `up` prints links to browser devices | Nothing to install | `up --json` has the old links as `app_links` |
| A node refuses a `contention` other than `"offers"` | The slower policies cannot be left on by mistake | Remove the setting. `bench --contention` still compares them |
| `Refusal` and `Status.Wait` have more values | | Handle them in any `switch` |
