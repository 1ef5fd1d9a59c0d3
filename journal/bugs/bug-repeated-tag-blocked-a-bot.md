# A repeat of an old refused tag blocked a bot's messages

**Found by** an independent check by a model, on real processes. It came with [an earlier fix](bug-order-behind-a-failed-tag.md), and was never released.

**How it showed.** A bot's tag, which was to replace Ann, was refused. The bed became Carl's. The bot restarted and repeated the tag under its id. Its messages for Carl, urgent ones too, were then refused with `patient_changed`.

**Cause.** `UnsavedTags` took the patient to be replaced from the present title, even for a repeat.

**Fix.** For a repeat it takes the title that is stored with the first request. Skipping repeats would let the order behind one go under Ann after a crash.

**Limits.** A tag that was never queued, or has been dismissed, has no stored title, so its repeat counts as new. If the first followed a tag that was still pending, only that tag's patient is guarded.

**Test.** `PipeTagsIT.aRepeatOfARefusedTagGuardsOnlyThePatientWhomItWasToReplace`, which failed first.
