# A correction back to the earlier dose was dropped

**Found by** an independent check by a model.

**How it showed.** "10 mg", corrected to "5 mg", and back to "10 mg": the last was refused as "changes nothing", and 5 mg stood. It took two `pipe`
requests in a row, a second device, or an outage.

**Cause.** `Composition` compared the new words with what the device had stored. It neither caught up nor looked in the outbox.

**Fix.** A correction is refused only if the device has caught up, no version of that message may yet land, and the reading is sure of what stands.
Otherwise it is sent.

**Test.** `ChatIT.goingBackToAnEarlierDoseIsAChangeThoughTheOtherVersionIsNotOnThisDevice`.

**Cost.** A correction from the command line first waits up to 3 s to catch up, and for all of `--wait` if it seems to change nothing.
