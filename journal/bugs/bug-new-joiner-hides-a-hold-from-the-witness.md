# A witness that had lost its disk was not given a hold

**Found by.** A model that read the code. The simulator then showed it.

**Cause.** A device gives the witness only the holds and orders past the head that it has. A device that had joined after the hold reported first, so its owner's other devices took the hold for known.

**Fix.** A device that finds earlier changes of members missing there gives all its holds and orders with them.

**Test.** `HoldsAfterRestoreTest.theyDoSoThoughADeviceThatJoinedAfterTheHoldReportsFirst`, seen to fail.

**Wrong guess.** That it hid the hold from every member. The witness does not know the others yet, so they report everything.

**Cost.** None.
