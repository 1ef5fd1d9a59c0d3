# After a restore, a pipe was refused for a patient who had not changed

**Seen.** Found by an independent check by a model. A ward had a message before it was tagged with its only patient, and a `pipe` had not declared one later message as seen. After a restore, each of its sends without `seen` was refused with `patient_changed`, across restarts. `chainmail send` was saved.

**Cause.** When something was missed before a restore, `KnownTitle.mayBeNews` discounts every earlier message that names the patient, even the program's own, and falls back to the untagged title. `Printed.aboutTheKnownPatient` has worked out that the program knows the patient, but passes no `About`, so the core guesses again. By reading, it came with 466512e2.

**Fix.** If the send declares that something was missed before a restore, `Printed` passes `About` for the patient whom it has found to be known. It does not while a tag waits in the outbox. `send -` had the same cause, and goes the same way.

**Test.** `PipeAfterARestoreIT`, which failed first. It also checks that a patient who was tagged in the missed stretch is still refused. The finder's script passes now.
