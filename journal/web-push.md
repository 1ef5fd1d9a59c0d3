# Waking phones

## The problem

A phone's browser has no connection while it is in a pocket. Something on the hospital's side must send a push for an urgent message,
and urgency is inside the ciphertext.

## Options

| Option | Why not |
|---|---|
| The relay pushes for every message to someone who is offline | Browsers must show a notification for each push, so urgent ones would drown |
| An urgent flag beside the entry | The relay could pick out exactly the messages that matter. Every node would need the internet, the signing key and everyone's push address, on the busiest path |
| The sender posts to the push services | Gives every colleague the addresses and the key, and browsers forbid it |
| **The sender asks the authority** | Taken. The relay is unchanged and is told nothing |

The authority cannot check that the asker shares a conversation with anyone. Any colleague can start a chat and mark it urgent, so a
limit on the rate is all that a check would add. The costs are that no phone is woken while the authority is down, and that the
authority learns who sent something urgent to whom.

The push has no content, so it needs no encryption, and a phone's keys are never stored. The signing key is derived from the authority's,
because browsers subscribe to one key and a standby must have it too.
