# Results over HL7

This is the first design. [Its reader and its corrections were replaced](hl7-what-stands.md).

## Problem

A laboratory's system speaks HL7 v2, and the example bot read a file. Its journal entries list what goes wrong when results are posted by a program: a result twice, a result never, and an old value after its amendment.

## Reading

HAPI parses each segment, with its generic model. Its typed models need a jar for each version, and the dozen fields used here have not moved since 2.3.
Trying it on awkward values showed two ways in which a number would have changed its meaning:

| Sent | HAPI gave | Now |
|---|---|---|
| `5\6` | `56`, since it drops an escape character that begins no sequence | Such a character is escaped before parsing |
| `10^9/L` as a unit | `10` as its first component | The whole field is shown |

For the same reason an encoding is never guessed. Netty cuts the frames, so that their size has a limit.

## Corrections

| Option | |
|---|---|
| The corrected report replaces the message | A laboratory may send only the analyte that changed. The correction of a sodium would then strike out a critical potassium |
| One message for each analyte | Twenty messages for a blood count, and several calls for one patient |
| **Replace what was sent again, and keep the rest under a line that says so** | Chosen. It is true whether the sender repeats everything or not |

The device remembers which line held which analyte, by a hash, and takes the words from the message itself. So nothing readable outlives an erasure.
A second final report with no flag is a new message, since a reused order number must not hide a result. The cost: if an order came as several final reports, a correction replaces only one of them.

## Answers

The first design answered AA to any repeat of a control id. An engine whose counter starts again would then lose results in silence, so a repeat with other results gets AE.
TLS needs the senders' certificates too: without them, anyone on the hospital's network could page a ward with a made-up result.

`Hl7IT` sends with python-hl7's client and with OpenSSL's. No real interface engine has been tried.
