# A bot of 0.4.0 fell silent when the level rose

**Cause.** `pipe` and `read --follow` of 0.4.0 take every closed connection for a network's fault, and never show its text. The operator's `--shut-out` did not tell a running bot from a phone in a drawer.

| Option, as read from 0.4.0's code | |
|---|---|
| Close with "revoked" | The only close that makes both exit. But 0.4.0 drops the text, and says "This device has been revoked. Ask for a new invitation, and enrol again". That is false, would replace the true text in the app and `send`, and whoever obeys leaves an outbox behind |
| The same, only on connections that are open at the rise | The next `Welcome` clears it, within 250 ms, and `pipe` looks every 200 ms |
| Let the witness tell of new heads | It would accuse an honest relay of withholding them |
| **Refuse to raise the level while one is connected** | Chosen. Nodes name those users in the roll call that precedes a rise. No option overrides it: revoking the device does, and then what 0.4.0 says is true |

A node cannot tell a bot from the app, so both count. A browser, whose frames are sealed, does not. `RaisingTheLevelIT` shows the refusal with the real 0.4.0.

**Left.** A bot that is offline at the rise, or is started after it.

## The operator is now told

A node counts each dial by a program that is below the level, and names its user in the log once an hour. `ChainmailProgramShutOut` fires on that. The bot of 0.4.0 itself stays silent, since that code is released.
`RaisingTheLevelIT` shows that `pipe` and `read --follow` of 0.5.0 end at level 3 and say why, and that the log has the user. `alerts.test.yml` has the alert.

## A test of what is left

A script, since removed with the support for 0.4.0, starts the real `pipe` of 0.4.0 after the rise. It prints nothing for a minute, and without the rise it prints the message. A `read --follow` that is started then does print the node's reason, once, after 15 s.
0.4.0 was read again for a way from the servers' side. Its `pipe` ends only for a revocation, a full disk or a fault of its own, and none of those is true.
