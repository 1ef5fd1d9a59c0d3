# A new key of the authority stopped chat beside a dead witness

**Found by** an independent check by a model, in three runs of three.

**How it showed.** One witness of three was dead. After `authority replace-key`, nothing could be sent or read until it was back.

**Cause.** Every server dropped all its connections as it took up the new key. A node that has lost every witness link [may have been resumed](bug-silence-made-nodes-wait-for-a-dead-witness.md), and must hear all three.

**Fix.** A succession mutes a link between a node and a witness, at both ends. The witness closes it after five minutes, and the node once it has served. No message passes, since the peer may have been admitted on a thief's word, but pings do.
The node treats it as a link that fell silent: an answer after the new link began shows that the witness has run on. No quorum changed.

**Tests.** `ReplacingKeysIT.chatGoesOnBesideADeadWitnessThroughTwoNewKeys` and `WebSocketTest.aConnectionThatASuccessionMutesCarriesOnlyPings`. Neither was run without the fix. The check's script passes.

**Cost.** A node that learns of the key only from a witness takes 10 s longer to do so. A thief who already sat between a node and a witness can answer its pings until the node has reached the real one.

## A witness that takes up the key late

At first the node too closed the link after five minutes. So the wait stayed if a live witness took up the key later than that, which a model saw by reading.
A node holds at most one such link for each witness, and needs no limit. The witness keeps its own, since a thief may have opened many, and a node learns the key from it as it dials again.

**Test.** `SuccessionsTest.aClientKeepsAMutedLink…`, seen to fail first.
On real processes, a witness was frozen for 320 s across the change, beside a dead one. Without the fix the shard then waited for the dead one, and with it a send was saved. Each was one run.
