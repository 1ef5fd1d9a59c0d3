# A second restore could give a ward two successors

**Found by.** The simulation. An independent check showed it on real processes.

**How it showed.** A second restore lost the successor, which only an offline phone held. A colleague founded another, and the messages of one left the ward's history.

**Cause.** A device took the relay's word that there was no successor.

**Fix.** Nothing follows a successor's founding until the witness keeps it, under the old part's id. A device asks the witness afresh before it founds. If there was one, it hands that founding back, and the ward goes on from there. Its messages take their place when they return.

**Test.** `WitnessedChangesTest.aSuccessorThatASecondRestoreLostIsContinuedAndNotReplaced`.

**Cost.** A successor's first message waits for the witness. If the witness loses its disk too, and no holder is online, there can still be two.

What is left was [looked at again](../what-a-restore-cannot-mend.md), and has tests that are expected to fail.
