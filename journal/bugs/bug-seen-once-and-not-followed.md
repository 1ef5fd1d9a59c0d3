# Small faults that were seen once in 0.5.0

**Found by** independent checks of 0.5.0 by models, each once and with no script. They were tried again before 0.6.0.

## Fixed

| What was seen | Cause and fix | Test |
|---|---|---|
| `replace-key --stolen-since` printed no `check` line for a staff number that had changed since the theft | A number changes with no new listing. It now counts too | `StolenAuthorityKeyTest` |
| `hl7` answered a batch with AR, which asks for it again | It looked like any text with no MSH. It now gets AE, and is named | `Hl7MessageTest` |
| Search did not find "0·25" by "0.25", nor Arabic ي and ك by the Persian ی and ک | The search of messages now joins them. Changing `Folding` was the first idea, but stored keys are made with it, so a search for staff still keeps them apart | `SearchRoutesTest` |
| `audit --files` on an export saved nothing, in silence | Only an extract holds files. It now says so, and still exits with 0 | `RecordsAgreeTest` |
| `cluster add NODE --zone Z --dir D` left an existing node's zone as it was, and exited with 0 | Only a new node is given the zone. Another zone is now refused | `ServersTourIT` |
| After `devices --revoke`, the same device still told its user to "revoke it now" | A notice was worded once. A revocation now rewords it | `SmallFaultsTest` |
| After one run with a read-only `device.db`, its `-shm` file stayed read-only, and the error named only the database | SQLite gives that file the database's mode. All three files are now checked first | `SqliteStoreTest`, unless run as root |
| A rota's `24:00` was refused | Strict parsing has no such hour. It now ends its day | `RotaListTest` |
| The manual did not name `CHAINMAIL_NEW_PASSPHRASE` | It [does now](../../docs/cli.md) | |

## Did not repeat

| What was seen | Now |
|---|---|
| `hl7`: of two results with one code and no OBX-4, a correction with a `D` and a `C` for the first dropped the second | The second stays under the [new rules](../hl7-what-stands.md) (`WhatAReportReplacesTest`) |
| `cluster add --dir` gave a new node no `files` where that had been set by hand, and the status said "Healthy" | The setting is still not copied, but `add` and `status` say "Files FAIL on n2", and why |
| A node or witness whose files belonged to another user ended with a bare stack trace | With a data folder, or only its files, of another user, each prints one line that names the file |

## Open

Urgent text of exactly 128 KiB is refused as 7 bytes too long, since `Payload` counts the urgency with the text. Readers apply the same limit, so raising it changes a format (`SmallFaultsTest`).

A hold that a thief's keeper has lifted must be [placed again](../../docs/keys.md) (`thief-lifts-a-hold-for-good.py`).

Two more are limits in the manual, and were not tried again. A position in a film inside a ZIP, or in a sound file, is [not removed](../../docs/messages.md). Devices that were away are stranded if the authority's `relays` [lists only drained nodes](bug-093-offline-through-replacement.md).
