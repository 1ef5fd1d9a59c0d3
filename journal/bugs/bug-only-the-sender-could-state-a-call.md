# Nobody was called while the sender was offline

**Found by.** Independent checks by models, and a review of the limits.

**How it showed.** With the sender offline, these people owed an answer and got no push or page:

- everyone, if the authority was down when the message was saved, or had since lost its notes;
- a newcomer whose adder had no key yet;
- a doctor whose [answer crossed a correction](bug-crossed-acknowledgement-is-not-called.md).

**Cause.** Only the sender's devices could open a call, or say who was bound to answer it.

**Fix.** Every device that can read a call states it, in the sender's rounds. About eight members have a turn in each, by lot. The authority takes a reader's word only to call more people.
A call that a reader opened uses the reader's limits and name. The sender's first statement replaces its place, age and role, so speaking first gains a liar nothing against the sender.

A device with no key says only whom it added, and where. The authority adds them to that conversation's unanswered calls in which the adder has a part.

**What failed.** We first looked for the keyless device's addition among the entries that it announces, but it announces none. We also marked a finished call with the largest `long`, which the store's decoder refuses.

**Not taken.** A call of its own for each reader, who could then take it back. A large ward would keep hundreds of copies.

**Cost.** Up to some twenty more requests to the authority in a round, for each unanswered call (computed, with 2.5 devices each). Opening a call needs level 3.
After the notes are lost, a reader who is [behind](bug-woken-laptop-reopens-a-call.md) can have someone called needlessly, until they open the page. A lying reader who is first to state a lost call can give it a wrong age or role, and so spoil the others' statements until the sender returns. `WhoIsCalledTest.aLyingReaderWhoIsFirst…` shows that, and is expected to fail.
No rule for merging helps. If the last statement stood, the liar could speak at any time, and if the youngest age did, she could put the paging off for ever. It takes a call for each reader.

**Tests.** `WhoIsCalledTest`, above all the seeded `theSameHoldsWhileTheSenderIsOffline`, and `PagingTest.aReaderCanOpenACallAndAddToItButCanSpareNobodyNorSpeakForItsAuthor`.

**Left.** With no member's device online, nothing opens a call that the authority never heard of or has lost. Two tests in `WhoIsCalledTest` are expected to fail.
The nodes cannot repeat it from their logs: urgency is inside the ciphertext, and so are the answers. To call for every message would page whole wards for nothing.
It takes a new format, which was not built: the sender would add to its append the statement, sealed to the authority and padded on every message, and nodes would hand on the last shift's to an authority that asks. Answers would need the same.
