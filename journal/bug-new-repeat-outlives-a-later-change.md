# A repeated change outlived the one that had undone it

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the backup one admin promoted someone, and another demoted him. After the restore the first one's device repeated the promotion, and he was an admin for good. So it went with an addition and a removal, if the witness had lost its disk too, and with two renames.

**Cause.** The device repeats the last change that it holds. Nothing in the successor tells a repeat from a new decision, so the later change yields to it when it comes back.

**Fix.** Nobody is seated again as an admin while the witness shows a later demotion.

**Not fixed.** Where the witness lacks the later change, and it keeps no rename, a repeat would have to say what it repeats. That is a new form of entry. Without it, a device that undid the repeat could undo an admin's new decision.

**Tests.** `SupersededRepeatsTest.aPromotionDoesNotOutliveTheDemotion`, seen to fail. The other two there are expected to fail.

**Cost.** None.
