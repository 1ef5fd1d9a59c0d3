# A draft of 0.5.0 took the next patient

**Found by** an independent check by a model, in Chromium. An order was drafted under Jane in the real 0.5.0. After the upgrade the bed went to Peter, and the order was sent as his.

**Cause.** That release does not note a draft's patient. [Our first fix](bug-first-fix-of-the-box.md) took whoever was tagged when the draft was next opened, which is a guess. So is whoever is tagged at the upgrade.

**Fix.** Such a draft names nobody, and the box asks whether it is about today's patient.

**Test.** `ComposerTest.aDraftOfAnEarlierReleaseDoesNotTakeTodaysPatient`, which failed first.
