# Someone who was added again got a ward's parts swapped, in silence

**Found by** an independent check by a model, of [the fix for order](bug-order-across-a-restore.md).

**How it showed.** Cleo was added to a restored ward and removed while her program was off. It then got "stop dose" from the successor, and once she was added again, "give dose" from the old part.

**Cause.** Only a present member is let into the earlier parts, and the warning of a missing part went only to members.

**Fix.** A former member is warned too, and `read` exits with 4. A pipe warns again before it gives the overtaken part. A listener already got `onGap`.
The order itself cannot be kept without withholding, perhaps for ever, messages that were sent to her.

**Test.** `RestoreIT`.

**Fixed later.** That the order could not be kept was a wrong guess. In a ward that was never restored she reads everything up to her removal, and the old shard takes her seating whether or not it still stands.
Only her own device held back. It now shows that seating too (`View.lateAdmissionOf`), so she gets the earlier parts first, and no warning.
`AddedAfterRestoreTest.someoneWhoWasAddedAndRemovedWhileAwayGetsThePartsInOrder` was seen to fail.
