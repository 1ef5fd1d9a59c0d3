# Devices aged their calls by a leap of the authority's clock

**Found by** `WhoIsCalledTest.theSameHoldsWhileTheSenderIsOffline`: two of its four seeds, and three of twelve others. The first guesses, feature level 4 and the new stream, were wrong.

**Cause.** The authority [ages calls steadily](bug-wrong-clock-ends-every-call.md), but devices took its new time and found every open call over a shift old. They then stated no lost call again, and held that a newcomer owed no answer. Simulated devices follow the authority only after about 20 minutes, so few runs got that far.

**Fix.** `ClockLeaps` notes a change of over ten minutes in the hospital's time that neither the device's wall clock nor its steady clock bears out. For a shift, no call is aged by it.

**Not taken.** Keeping the earlier time. The authority may have been put right, and devices that start later would date messages differently.

**Left.** Leaps are not stored, so a device that starts after one still ages calls by it.

**Tests.** `WhoIsCalledTest.aCallIsNoOlderOnDevicesThatFollowTheAuthoritysClockForward`, which failed first, and `ClockLeapsTest`.
