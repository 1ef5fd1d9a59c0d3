# A pending team call was never sent

**Found by** an independent check by a model. The command ended before the conversation with the role was founded. `pipe` also exited with 0 while a call or a notice was pending.

**Cause.** The words waited in a callback, and `pipe` counted only plain sends.

**Fix.** `WaitingCalls` stores them until the outbox has them, and any process of the device takes them up. One that cannot go leaves a notice. `pipe` counts both.

**Tests.** `RepeatedRequestsTest.aFirstTeamCallOutlivesItsProcessOrLeavesANotice`, `PipeOutputTest`.
