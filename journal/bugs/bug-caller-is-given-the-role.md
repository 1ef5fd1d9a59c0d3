# A call fell silent when its caller was given the role

**Found by.** An independent check by a model, on real processes.

**How it showed.** Someone on the rota called the role, went offline, and was then handed it. Readers showed that the backup owed the answer, but nobody was woken until the patience ended.

**Cause.** Only devices knew that [a holder's own call](bug-holder-calls-her-own-role.md) goes to the backup at once.

**Fix.** The authority applies that rule too.

**Test.** `WhoIsCalledTest.soDoesACallerWhoIsGivenTheRoleWhileSheIsOffline`.
