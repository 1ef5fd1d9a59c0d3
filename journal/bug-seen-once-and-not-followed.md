# Small faults that were seen once, and not followed

**Found by** independent checks of 0.5.0 by models. Each was seen once, with no script. No commit names any of them, none has a test, and none was tried again.
A cause is given where today's code was read and still has it.

| What was seen | Cause |
|---|---|
| `replace-key --stolen-since` printed no `check` line for a staff number that had changed since the theft. A hold that the thief's keeper had lifted stayed lifted | |
| `hl7`: of two results with one code and no OBX-4, a correction with a `D` and a `C` for the first dropped the second. [The rules](hl7-what-stands.md) have since been rewritten | |
| `hl7` answered a batch (FHS) with AR, which asks for it again | It knows no batches |
| Search did not find "0·25" by "0.25", nor Arabic ي and ك by the Persian ی and ک | |
| Urgent text of exactly 128 KiB was refused as 7 bytes too long | `Payload` counts the urgency with the text |
| `audit --files` on an export saved nothing, and exited with 0 in silence | `AuditCommand` uses the option only for an extract |
| `cluster add NODE --zone Z --dir D` left an existing node's zone as it was, and exited with 0 | Only a new node is given the zone |
| `cluster add --dir` gave a new node no `files` where that had been set by hand, and the status said "Healthy". [Buckets](bug-a-bucket-had-no-identity.md) have since been given an identity | |
| After `devices --revoke`, the same device still told its user to "revoke it now" | `NewDevices` words a notice once |
| After one run with a read-only `device.db`, its `-shm` file stayed read-only, and the error named only the database | |
| A node or witness whose files belonged to root ended with a bare stack trace | |
| A rota's `24:00` was refused as not in the form `dd/MM/yyyy HH:mm` | |
| `passphrase` in a script needs `CHAINMAIL_NEW_PASSPHRASE`, which the manual does not name | |

Two more are limits in the manual. A position in a film inside a ZIP, or in a sound file, is [not removed](../docs/messages.md). Devices that were away are stranded if the authority's `relays` [lists only drained nodes](bug-093-offline-through-replacement.md).
