# A shared PC offered an erased message as unsent

**Found by.** A model that read the code and the manual's limits.

**How it showed.** A message landed with no receipt, and was erased before the unlocking. It was then offered as not sent.

**Cause.** The search goes by the send's id, which is in the body.

**Fix.** If an erased message of that user lies where it could have landed, the page says that it may or may not have been sent.

**Test.** `CarryOverTest.aMessageThatLandedAndWasErasedIsNotCalledUnsent`.

**What was weighed, or went wrong.** Carrying the hashes of its bodies over would give the exact answer, and needs a new format for what a stay leaves.

**Cost.** None.
