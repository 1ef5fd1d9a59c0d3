# A team call vanished when a shared PC locked

**Found by** an independent check by a model, in Chromium. The network stalled during a first call to a role, and the PC was locked. Nobody was called, and nothing said so.

**Cause.** [Such a call](bug-pending-team-call-never-goes.md) waits in the store, apart from the outbox. A lock forgets the store, and carried over only the outbox and the drafts.

**Fix.** Each waiting call is carried over as a notice that it was not sent, which is certain, since it had reached no outbox. So the lock screen and *Sign out* count it too. Signing out ends it.

**Tests.** Two in `CarryOverTest`, which failed first.
