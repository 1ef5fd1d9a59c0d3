# A message is marked as crossing an acknowledgement that has been erased

**Found by.** The project's own review.

**How it showed.** An acknowledgement crosses nothing. Once it is erased, a message that was written without it is marked as crossed.

**Cause.** Only its body says that an entry is a remark, so a reader cannot tell an erased one from an erased order.

**Why it is not fixed.** The message's author had not seen the entry, and cannot say what it was. A mark in the header would tell the relay who acknowledges what, and so what is urgent.
Passing over all that is erased would take the mark from a dose that really crossed a "stop". What the mark says, that its author had read only so far, is true in both cases.

An order could also stop short of any remark that a kept message missed. We weighed that and did not build it: such crossings are common, so retention would often be refused for the sake of a mark, and a message that lands after the order would still get one.
The fix is for the order to list the remarks that it erases, which is a new field, and tells the relay of them only then.

**What readers are told.** If all that a message crossed is erased, that this may have been only an acknowledgement.

**Test.** `ErasedRemarkTest`.
