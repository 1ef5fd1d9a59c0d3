# A fast clock made a device forget its send ids

**Found by.** A reading of the code by a model, after the same mistake in `erase`.

**How it showed.** One send on a clock that was 31 days fast deleted the ids of all earlier sends. A bot that then repeated one posted it twice.

**Cause.** Saved ids were deleted once a later send was dated 30 days after them, by the device's clock.

**Fix.** A folder no longer forgets ids.

**Test.** `FastClockTest`.

**What was weighed, or went wrong.** Going by the authority's time was weighed. A device may never have heard it, and a send that was dated by a slow clock would still go early.

**Cost.** A folder keeps a receipt for each message that it has sent, beside the entry that it kept already.
