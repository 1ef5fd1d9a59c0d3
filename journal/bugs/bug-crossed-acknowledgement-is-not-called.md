# A doctor whose answer crossed a correction is not called for it

**Found by.** An independent check by a model, on real processes.

**How it showed.** A backup's acknowledgement of "5 mg" landed just after the correction to "0.5 mg". The sender was offline, and the holder acknowledged the correction. The backup was shown as owing an answer, but got no push or page.

**Cause.** Only the sender's devices told the authority who was bound to answer a correction. Once the role has answered, `Summoner` calls only those.

**Fix.** In a conversation with a role, a device [states its open calls](bug-only-the-sender-could-state-a-call.md) as soon as its own acknowledgement is saved, and the authority adds whoever it says is bound.

**Test.** `WhoIsCalledTest.anAnswerThatCrossesACorrectionIsCalledForThatThoughTheSenderIsOffline`.
