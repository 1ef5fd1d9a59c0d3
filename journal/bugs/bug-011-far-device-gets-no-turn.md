# A device over 1.2 s away got no turn

**Found by** a review by a model, and listed as a limit in 0.3.0.

**Cause.** A slow turn waited 1.2 s at most, so a slower device missed every turn in a ward that is never quiet.

**Fix.** A turn waits up to 5 s, and the rest after it is at most 100 s, so that the next comes before a send expires. The deadline that a majority can set stays as it was.
Turns were not made more frequent: one of 800 ms more often than every 52 s would reach everybody's p99, which `ContentionTest` forbids.

**Test.** `RivalRemovalsTest.aDeviceThatIsSecondsAwayGetsIntoAWardThatIsNeverQuiet`, from 1.5 to 4.5 s. At 3 s it first failed, and the liveness checks were suspected. In fact the device had never connected: that takes four round trips, and is allowed 10 s. It says that it has no connection. A link that slows down once it is up gets its turn.

**Cost.** A member who is that far away, or feigns it, can make a ward stand still for 5 s in every 105, where it was 1.2 s.
