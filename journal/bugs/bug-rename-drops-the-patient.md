# A rename dropped the patient, or opened a channel of notices

**Found by** an independent check by a model. Adding " (ICU)" to a title removed its patient. A renamed channel took replies, and was lost to its audience.

**Cause.** Both are parsed from the title, which a rename overwrote.

**Fix.** The core's `rename` keeps the patient, `tag` keeps the rest, and a channel refuses both. Each has [stored conditions](bug-order-lands-under-the-next-patient.md), so that it cannot undo the other from a stale device. The stored form is unchanged.

**Cost.** A device that cannot read a title cannot change it.

**Test.** `ConditionsTest.aRenameNeverChangesThePatient`.
