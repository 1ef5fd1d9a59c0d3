# A repeated change outlived the one that had undone it

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the backup one admin promoted someone, and another demoted him. After the restore the first one's device repeated the promotion, and he was an admin for good. So it went with an addition and a removal, if the witness had lost its disk too, and with two renames.

**Cause.** The device repeats the last change that it holds. Nothing in the successor tells a repeat from a new decision, so the later change yields to it when it comes back.

**Fix.** Nobody is seated again as an admin while the witness shows a later demotion. Where the witness lacks the later change, whatever looks like a repeat yields to that change when it comes back (`Repeats`):

- The first seat that a successor gives someone does not stand if the old chain gave the same and then took it away. They get no more keys, and an admin's device removes or demotes them.
- An admin who knows of the removal or demotion, and gives the seat back, first repeats that. Hers is then not the first, and stands.
- The last lost rename is repeated if the successor has been given only earlier lost titles.

**A wrong guess.** We first held that a repeat would have to say what it repeats, in a new form of entry. It is enough that a new decision can be told from one. A promotion had the same hole with the witness wiped, which nobody had tried.

**Left.** Until a device that holds the removal is back, nobody can know of it, and the person reads the ward. That is so of any removal that the witness has lost. A device cannot tell that the witness has lost its disk, so the only way round would be never to repeat an addition.

**A bug of the fix, not fixed.** An independent check by a model, on real processes, lost an addition, a removal and a second addition. An admin who held only the first two undid the repeat while the third was still being handed back. Her removal counts as a decision, so the person stays out. It took one restore, with the witness intact, and did not show before the fix. Waiting for every missing entry would halt a ward that has lost some for good, and nothing tells her removal from a deliberate one. We kept the fix, since a member who is wrongly out can be added, and one who is wrongly in reads on. `undoingARepeatDoesNotHideALaterAddition` brings the three back one by one, and is expected to fail.

The same check found that a repeated addition hides a later lost promotion, for the same reason (`aRepeatedAdditionDoesNotHideALaterPromotion`, expected to fail). No fix was tried.

**Tests.** `SupersededRepeatsTest`. The promotion, with and without the witness, the addition and the rename were each seen to fail.

**Cost.** An admin who gives such a seat anew without knowing of the removal, or did so under 0.3.0, has to give it again. So she may after an addition, a removal and another addition that come back one by one. A seat that is given back knowingly takes one more entry.

**Since then** [one function](../wanted-roster.md) has replaced `Repeats`, and both open cases pass at level 2.
