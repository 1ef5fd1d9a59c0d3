# An order that waited landed under the bed's next patient

**Found by** an independent check by a model. It was written offline, the conversation was tagged with another patient, and it landed unmarked.

**Cause.** The outbox kept only a conversation and a payload. Nothing that the author had taken for granted was checked again, but for a title, and that only until the send first left.

**Fix.** A send is stored with its `Condition`s. `ConditionCheck` has them judged before it is sealed and before each signature. The note that held a title is read once, into a condition.
Judging only at sealing is not enough: a send that left on a dead connection is signed again for whatever head the relay offers. Nor is the usual test for sealing, which lets a device that has just reconnected go before its sync. An older test caught that in our first attempt.

**Cost.** An offered head stands for entries that the device has not seen. A send that could reach the wrong patient or reader waits until it has verified them, and in a crowd loses its turn: in the simulation, on fast links, 300 such racers took 2.6 s and 16 signatures each. Doing that for every message would bring back the livelock that offers cure, so the other conditions go by the verified head.

**Tests.** `ConditionsTest`, `CrowdAboutAPatientTest`.
