# HTTP and webhooks

## The problem

Every team that connected a hospital system had to wrap `pipe` as a child process, and write its own authentication and redelivery.

## Choices

**One `POST` for each of the pipe's operations,** with the same fields. `Operations` serves both. Paths such as `/conversations/ID/messages` would read better, but each would be a second description of an operation, and a role or a login can stand where an id does.
Over HTTP each request has a caller of its own, so queries and answers do not wait for each other (`Order.APART`). In a pipe one `status` of a dead shard holds up the next.

**The document is made from the table that checks requests** (`Route`), and from the types of `PipeRequest`. A new operation does not compile until it has a route. Answers are built from maps all over the code, so their shapes are written down, and the tests hold every answer against them, counting an unknown field as a fault.
Lists of values are given in words, since a generated client fails on a value that it does not know.

**Files are base64 in the JSON.** That costs a third more bytes and a few copies: 25 MiB took 2.6 s to send and 1.1 s to get. Multipart would be a second parser, a raw body would put a patient's name in the address, and a separate upload would be state to store, expire and erase.

**A key is required,** since a 202 without one could never be resolved. Its hash is the device's send id, so "once" is the outbox's promise and nothing new.
My guess was that the device would also notice any other body. It does not: the same words for another conversation get the first one's outcome. So a digest of the request is stored with it. That leaves out the words, the patient and the file, which the device compares, so that nothing of them outlasts an erasure.

**A repeat of a request that is still open joins it.** Otherwise a caller that asks every 15 s through an outage would use up the room for open requests.

**A timeout has a type** (`NoAnswer`), which makes it a 503. Any error while the device is offline is one too: a needless repeat costs little, and a false "not done" can cost a result.

**Webhooks skip nothing.** The specification suggests giving up after some days, with hours between tries. Here people may be waiting, so the pause is 15 s at most, and there is no end.
One position covers all conversations, so an event that is always refused holds up all that lie more than a batch after it. A position for each conversation would avoid that, and bring back [the problem that one position solves](one-position.md).
Each try reads its events again, so a message that was withdrawn during a receiver's outage arrives as withdrawn.

**SCIM's server was made general** (`HttpService`, `Tokens`), and the paging gateway's signer too (`WebhookSecret`).

## Numbers

Three nodes, three witnesses, the bot and the load on one machine of 32 cores, at a load of 70 to 100 from other work. Messages of 95 bytes, each under an id, with no TLS. `serve` and `pipe` took turns, after one round of 20,000 to warm up, in which they did 1,464 and 1,918 a second.

| | `serve` | `pipe` |
|---|---|---|
| 256 open, in 20 conversations | 2,265 a second, at 0.84 CPU ms | 3,034, at 0.45 |
| 256 open, in one | 2,298, at 0.61 | 3,409, at 0.38 |
| One at a time: median and p99, twice | 7.1 and 12.9 ms; 8.4 and 14.9 | 7.4 and 14.1 ms; 8.9 and 15.4 |

With 256 open, the rate is set by the wait for each. `serve` adds a turn on the device's thread to look the key up, and one more row.

The same with a webhook that was posted each message, at a load of 32 to 38, and with nobody else in the conversations:

| | `serve` | `pipe`, following nothing |
|---|---|---|
| 256 open, in 20 conversations: warming up, and then twice | 1,932, 2,553 and 2,357 a second | 2,369, 3,513 and 3,814 |
| One at a time: median and p99, twice | 9.4 and 17.8 ms; 9.5 and 18.6 | 7.9 and 15.8 ms; 8.0 and 17.6 |

The webhook was given 1,000 to 2,800 a second, so it fell behind and then caught up. At a load of 120, `serve` with a webhook took only 940 and 1,120 sends a second, and a lone send took 35 ms, perhaps behind the webhook's backlog. Nothing was timed on a quiet machine.
