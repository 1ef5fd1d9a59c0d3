# Trying HTTP, alerts and SCIM from the manual

A model played a hospital's integration engineer. It read only the README and `docs/`, and opened the code only after a wrong answer. No person took part.
The cluster was one `chainmail up`, with three nodes, on a busy machine. Each case ran once, so this finds plain faults and no rare ones.

## What held

| Tried | Result |
|---|---|
| The examples of [HTTP](../docs/http.md) and [alerts](../docs/alerts.md), and the requests of [SCIM](../docs/scim.md) | Worked, with other ports and folders. A file of 3 MB came back the same |
| 600 sends over 16 connections, every tenth with a file, each repeated under its key, with `serve` killed (`-9`) twice | Each is in the ward once, at the index that its answer gave |
| A webhook, checked with the page's Python, whose receiver was down through the second kill | All 600 came, first in order, and 6 came again. Every signature held. `/v1/health` named the outage |
| 500 more such sends, with two of the three nodes killed and started | 48 answers of 202, and then each message once. One with `expiry` 2 was refused, and stayed so |
| About 30 wrong requests, a token without the scope, a wrong line in the tokens file, a file of 27 MB | Each was refused with its cause. A byte-order mark is read past |
| 15 alerts, each taken at once over HTTP and `pipe` | Both named the same taker, and one had `mine`. HTTP won every race, so the other order was not seen |
| Giving back; a role that is called after 10 s, and whose answer takes the alert | As the page says. The copy carries the ward's patient |
| Alerts over HTTP in a ward with a patient | One that names nobody gets the ward's patient, and a feed's gets none. One that names another patient keeps that one |
| Two takes while no shard had a leader, one taker then being suspended | Neither was told that it was theirs. Afterwards both named the other one |
| By SCIM: joiners, a mover between two seated wards, a suspension and its undoing, a new login, a leaver | As the page says. The mover read nothing after her removal, and the suspended one got what she had missed |

## What was wrong

1. **Two people were each last told that an alert was theirs.** The person on call took it, the sender gave it back for her, and a member of the ward took it.
   Her conversation ended with "cleo has this alert", and she cannot read the ward. A give-back starts a new round, which forgot the copy, and a take within the patience means that no new copy is sent.
   The state now keeps whom it was taken from, and the sender's device replies to her copy, mentioning her (`TakingAlertsTest`). `give-back` and `call-off` wait for such replies before they exit, as `alert` did.
2. **`take` on a suspended or revoked device gave no cause.** It said only to repeat the command. It now adds the cause, as `send` does. No test covers that, or the wait of those two commands.

## What was surprising, and stays

The pages now say the first five.

- An alert stays with a taker who is then suspended or leaves the hospital. Its sender is told nothing, and cannot give it back.
- The alert of a sender who has left sends no copy to its role, since only her devices can. It can still be taken.
- After a login is changed, `new` and a `send` over HTTP refuse the new one as "not on the staff". They need the user.
- `cautions` lag. One was missing a second after a suspension, and one lasted 11 s after its undoing.
- The `alert` event of an alert came before its `message`. The OpenAPI document needs a token.
- An empty `text` without a file is saved. A 202 can have a null `conversation`, though the request named one.
- What someone writes while suspended is sent once that is undone, if it has not expired. It is marked as crossed.

## Not tried

The page in a browser, and so its *Test my phone*: `test-phone` and `authority unwakeable` were run only for people with no phone. Any push or pager, and so whether a leaver's alert wakes its role.
TLS, a generated client, a second secret, a webhook's 410 or `Retry-After`, corrections of alerts, a mass disabling, three authority hosts, a restore, and a real provider.
