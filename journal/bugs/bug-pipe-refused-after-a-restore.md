# After a restore, a pipe is refused for a patient who has not changed

**Seen.** Found by an independent check by a model. A ward had a message before it was tagged with its only patient, and a `pipe` had not declared one later message as seen. After a restore, each of its sends without `seen` was refused with `patient_changed`, across restarts. `chainmail send` was saved.

**Cause.** When something was missed before a restore, `KnownTitle.mayBeNews` discounts every earlier message that names the patient, even the program's own, and falls back to the untagged title. `Printed.aboutTheKnownPatient` has worked out that the program knows the patient, but passes no `About`, so the core guesses again. By reading, it came with 466512e2.

**Way out.** Send with the `seen` of a message since the restore that names the patient. A `follow` alone does not help.

**Not fixed.** Passing `About` where the patient is known was tried. It ended the refusal, but [saved an order under the wrong patient](bug-pipe-vouched-for-a-patient-after-a-restore.md), and was undone. 466512e2 stays, since it fixed that same harm.

**Test.** `known-issues/pipe-is-refused-after-a-restore.py`.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
