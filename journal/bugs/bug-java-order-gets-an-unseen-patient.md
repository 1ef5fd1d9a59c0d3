# A Java program's order was given a patient whom no message had named

**Found by** an independent check by a model, as what [an earlier fix](bug-order-gets-an-unseen-patient.md) had left.

**How it showed.** A program was handed a question about Ada. The bed was tagged Bo, and a feed posted. The program's answer was saved under Bo.

**Cause.** The device took the title at the send's `seen` as known, but a program is handed only messages. With no `seen`, or behind the program's own waiting rename, it took the present title.

**Fix.** The device applies the command line's rule to every send (`KnownTitle.asDeclared`). The tag counts if the user made it, her read mark has it, `seen` is its very index, or a message that the send declares as seen names its patient.

**Wrong guess.** That nothing could be done, since the device cannot tell whether a program read the title. It need not: it refuses, and a program that did read it names the patient.

**Cost.** Such a program is refused until it does, or until a colleague writes about that patient. Its search was [mended in turn](bug-long-feed-hides-the-patient.md).

**Limits.** A program that has been shown no message goes by the present title. One that had missed something before a restore [was mended later](bug-order-gets-a-patient-missed-before-a-restore.md).

**Tests.** `ImpliedPatientTest`, `VersionsTest`.
