# A ward that was continued by hand got a second successor

**Found by.** A model that read the upgrade test, which avoided it. An independent check showed it on real processes.

**How it showed.** An admin continued a ward in a closed shard, and the operator then resumed. A send to the old id founded another successor.

**Cause.** The two kinds of successor knew nothing of each other.

**Fix.** `continue` is refused in a closed shard, unless the ward is forked or its successor is false, and says that the operator must resume. It would also have left out what is yet to be handed back. Where an admin had continued the ward earlier, no device founds a successor, and sends to the old id are refused with `CONTINUED`.

**Test.** `OneSuccessorTest`.

**Cost.** A ward in a closed shard waits for the operator. A device that joined the admin's successor at a checkpoint cannot see who founded it, and does not count it.
