# A long feed got a Java send refused, and tagged wards were slow

**Found by** an independent check by a model, of [the fix that caused it](bug-java-order-gets-an-unseen-patient.md). It was never released.

**How it showed.** After 1,100 messages of a feed, an order was refused with `PATIENT_CHANGED`, though the patient was the same. Sends in a tagged ward took 15 times as long.

**Cause.** Each send decrypted the last 1,024 entries under a title, and only then looked among them for one that names its patient.

**Fix.** `PatientSearches` reads on from the title, with no limit, stops at the first match, and remembers what it has found and ruled out.

**Cost.** A process's first send reads all that the device holds between the tag and the first message that names its patient.

**Test.** `ImpliedPatientTest.aLongFeedDoesNotHideTheMessageThatNamedThePatient`.
