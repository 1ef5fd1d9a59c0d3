# The marking of wrong dates on screen had no test

**Found by.** A model that read the history.

**How it showed.** Commit `ef987436` has the page read its rows again when the device learns that its clock is wrong. Nothing checked that.

**Test.** `OrdersTest.aMessageOnScreenIsMarkedOnceTheClocksThatAgreedOnItsDateTurnOutFast`. It fails with that commit's call taken out.

**Cost.** None.
