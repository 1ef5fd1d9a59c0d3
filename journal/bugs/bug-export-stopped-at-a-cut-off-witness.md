# An export gave up on the witnesses if its own could not answer

**Found by** following a lead from an independent check by a model, in the simulation.

**How it showed.** A device's witness was cut off from the ward's owners, and the relay did not supply "stop the heparin". The check before an export or a read found nothing wrong, though the device could reach two witnesses that knew.

**Cause.** The check asked once. Such a witness says at once that it reaches no owner, and [sends the device on](bug-cut-off-witness-kept-its-devices.md) only some seconds later. A silent one is left later still.

**Fix.** If there are other witnesses, it asks again until an owner answers, none can be reached, or 15 s have passed. It then asks by an inquiry, which makes a cut-off witness let it go.

**Cost.** While both owners are down and a third witness runs, each of those commands takes 15 s.

**Test.** `TwoOwnersTest.aCheckBeforeAnExportGoesOnToAWitnessThatIsNotCutOff`.
