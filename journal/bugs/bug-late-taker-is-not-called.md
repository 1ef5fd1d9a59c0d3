# Someone who took a call after its correction was answered was not called

**Found by.** A property test, in one of 160 seeds.

**How it showed.** She acknowledged the old words, and so owed the correction an answer, but nothing woke her.

**Cause.** The sender's device had told the authority that the correction's call was over.

**Fix.** The standing correction of a call on a role stays open for its shift, calling nobody until someone owes it an answer.

**Cost.** Its sender goes on restating it.

**Test.** Seed 142 of `WhoIsCalledTest.thoseWhoAreWokenAreExactlyThoseWhoOweAnAnswer`.
