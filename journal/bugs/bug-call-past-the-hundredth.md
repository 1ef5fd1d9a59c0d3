# A sender's 101st call on a role was neither repeated nor paged

**Found by.** An independent check by a model, on real processes.

**How it showed.** A bot had 100 unanswered results with one role. Its next, to another role, got one push and nothing more.

**Cause.** The authority kept 1,000 summonses for a sender, but only 100 calls on roles, and a summons without its call names nobody.

**Fix.** There is one limit, of 1,000, which also holds for sends that await their receipts.

**Test.** `WhoIsCalledTest.everyCallOfALongBacklogKeepsCallingTheRole`, and for the limit itself `aSendersCallPastTheThousandth…`.
