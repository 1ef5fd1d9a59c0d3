# `send` hid that nobody was called

**Found by.** An independent check by a model, on real processes.

**How it showed.** During a restart of the authority, `send --urgent` said only "saved", and nobody was woken or paged afterwards.

**Cause.** The call stayed in the device's store, and the program ended without a word of that.

**Fix.** `send` asks `Device.areCallsTaken`, and tells the sender to phone unless the authority has the call.

**Not taken.** Exit status 4. That says that a message may not be saved, so a script might send the order twice.

**Cost.** An urgent `send` waits up to 8 s for an authority that hangs.

**Left.** Nobody is called until [some member's device](bug-only-the-sender-could-state-a-call.md) runs: `WhoIsCalledTest.aCallOfWhichTheAuthorityNeverHeardCallsThoughNoMemberIsOnline` is expected to fail.

**Test.** `PagerIT.aSenderIsToldToPhoneUntilTheAuthorityHasTakenTheCall`.
