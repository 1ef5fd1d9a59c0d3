# An order behind a failed tag was saved under the previous patient

**Found by** an independent check by a model, on real processes.

**How it showed.** A bed was Ann's. A program wrote a `tag` for Bob, and then Bob's order. The tag ended in an error, since the nodes stalled for longer than `--wait` or the name was too long. The order was saved as Ann's.

**Cause.** The pipe noted a tag only once it was queued. A send needs no relay to be queued, and a tag does.

**Fix.** `UnsavedTags` notes every tag, even a line that does not parse. Until one is saved, a message that goes by the title is refused with `patient_changed` while the ward has the patient who was to be replaced.

**What was weighed.** Refusing only what was read before the error was written. A pipe cannot tell when its program has read that.

**Cost.** A program that gives up on a tag must tag the old patient again, name the patient in its messages, or start a new pipe.

**Limits.** The note lasts as long as the process. In a ward that has no patient, the order goes and names none.

**Test.** `HeldUpIT.anOrderIsNotGivenThePatientWhomAFailedTagWasToReplace`, which failed first. `aPatientWhomItsTagReplacedCanComeBack` guards against a needless refusal.
