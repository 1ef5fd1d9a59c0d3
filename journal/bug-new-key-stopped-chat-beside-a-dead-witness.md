# A new key of the authority stopped chat beside a dead witness

**Found by** an independent check by a model, in three runs of three.

**How it showed.** One witness of three was dead. After `authority replace-key`, nothing could be sent or read until it was back.

**Cause.** Every server dropped all its connections as it took up the new key. A node that has lost every witness link [may have been resumed](bug-silence-made-nodes-wait-for-a-dead-witness.md), and must hear all three.

**Fix.** A succession mutes a link between a node and a witness, at both ends, and closes it only after five minutes. No message passes, since the peer may have been admitted on a thief's word, but pings do.
The node treats it as a link that fell silent: an answer after the new link began shows that the witness has run on. No quorum changed.

**Tests.** `ReplacingKeysIT.chatGoesOnBesideADeadWitnessThroughTwoNewKeys` and `WebSocketTest.aConnectionThatASuccessionMutesCarriesOnlyPings`. Neither was run without the fix. The check's script passes.

**Cost.** A node that learns of the key only from a witness takes 10 s longer to do so. A thief who already sat between a node and a witness can answer its pings for those five minutes.

**Left.** With a dead witness, the wait stays if a node and a live witness take up the key more than five minutes apart.
