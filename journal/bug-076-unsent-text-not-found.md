# Unsent text at a shared PC could not be found

**Found by** a review of the page by a model.

**How it showed.** It was not offered at unlocking after a restore, or after a change of spare key.

**Cause and fix.** After a restore it was kept under the old part's id, and the outbox now covers every part. See [the page and the parts of a ward](bug-074-page-stays-on-old-part.md).

**Still open.** After a change of spare key it is sealed to a key that the PC never sees again.

**Test.** None shows the first case at a shared PC.
