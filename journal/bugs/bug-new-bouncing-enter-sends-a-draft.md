# A second Enter sent a half-typed draft

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two presses, 80 ms apart, sent a correction and then the draft beneath it: "insulin 10", of 100.

**Cause.** Only a key that was held down was ignored.

**Fix.** For half a second after Enter has sent a correction, another sends nothing, unless the box has been edited or left. The next check did the same on the Send button, which now has that guard too. The space bar on that button had none, so the guard has moved from the key to the send itself.

**Test.** `ComposerTest.anEnterThatBouncesSendsTheCorrectionAndNotTheDraftBeneath`.

**Cost.** None.
