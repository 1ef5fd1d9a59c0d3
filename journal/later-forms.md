# Later forms of posts and entries

## The problem

Every parser refuses what it does not know. In 0.4.0 that meant two things. A post of a new type was shown as "not text", so a correction
left the old dose unmarked ([the bug](bugs/bug-unknown-correction.md)). And an entry of a new form was a broken link, whose alarm outlasted the update.

## Posts

| Option | Verdict |
|---|---|
| A new type for each feature | Every feature would need a new level, and so lock old devices out |
| A protobuf message | It skips unknown fields, but cannot say that one matters, and has no single encoding |
| A fixed core, then named extensions with flags | Chosen |

The first design only marked the author's earlier messages when it met an unknown type. That still loses the urgency. So the core is frozen for
every type from `post/3` on, and a reader takes it from `post/4` too.

A post that does not parse is said to be possibly urgent, but does not ring. Ringing ends with an acknowledgement, which would tell the sender
that it had been read.

Trying the planned features on paper added a second flag, *lasting*. Without it a correction from an older device would drop a patient's tag.
A kept extension names the order of the version that chose it. A bare "inherited" bit was not enough: a reader that lacks the version which
changed the tag would prefer the first one.

| Feature | Core, which an older reader shows | Extension |
|---|---|---|
| Mention | The text, with the name | The logins. Skipped |
| Withdrawing | A correction that says so, with no file | Hides the earlier versions. Skipped: they are struck out |
| Team call | An urgent message to each role | The call's id, lasting. An acknowledgement may carry "coming in 5 minutes" |
| Notice to all | The text | Its id, and that replies are off. Lasting |
| Patient tag | The text | Name and number. Critical and lasting |

A post with no extension keeps its older type, which costs nothing and lets 0.4.0 audit more exports. The level is checked when a message is
sealed, not when it is queued, since a new device has yet to hear the level then.

## Entries

| Believe a later form on | Verdict |
|---|---|
| Its version byte | A relay could turn any entry into "please update", and never be caught |
| Its sender's signature | One modified member, with a relay's help, could halt a ward |
| The level in the device's own revocation list | The entry can arrive first, through a gateway whose directory lags. That is a false alarm |
| Asking the authority before any alarm | It delays every true alarm, and fails while the authority is down |
| The authority's signed level, inside the entry | Chosen. It costs 105 bytes, needs no connection, and also serves `audit` |

The check lies where version bytes are read, so it covers receipts and snapshots too. A relay can wrap a false entry in a true level. The device
really is too old then, and shows nothing. It keeps the receipt, and catches the entry once updated.

A device that is too old goes offline altogether. Halting only one conversation would add a state to every part of the device, and gateways turn
it away in any case. Its messages still expire: an order must not go hours late because an update has finished.

## Updating an open page

Tabs share a device, so they must agree. Asking them over a channel would rest on a timeout. In its place, each tab that is in use holds a shared Web Lock,
and a tab at rest takes over only if it can have that lock alone. Chromium can put a takeover off, so each tab checks again before it reloads.

Two cases were not in the first design. A phone hides the page while its camera is open, which looks like rest. And the page of `chainmail app` outlives
its process, so it could have drawn a later release's answers without their cautions.
