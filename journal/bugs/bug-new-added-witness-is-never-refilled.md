# An added witness was never told of quiet wards

**Found by** an independent check by a model, on real processes.

**How it showed.** A member was removed, and a second witness was added. Two members' devices then ran for 30 s. After a restore, a member who had been offline founded a successor that had the removed member in it, and she read what he sent.

**Cause.** The first witness went on listing the conversations that it no longer owned. Devices took that for the new owner's word, and so offered it nothing until the ward grew.

**Fix.** A witness lists only what it owns. It deletes nothing.

**Test.** `AddedWitnessTest.aDeviceGivesItTheRemovalThoughTheWardIsQuiet`, seen to fail first.

**Left.** The first witness does not hand its removals and rulings on, so the new owner lacks them until a device that holds them connects (`theFirstWitnessDoesIfNoSuchDeviceRuns`, a known issue). It matters only if a backup from before them is restored meanwhile.
No handover was built. To be right, the new owner must answer nobody until every former owner has finished, and witnesses have no message that says so, nor a record of the earlier list. That is a change of protocol and of stored format.
Where a witness was added under an earlier release, devices that have connected since do not look again at a ward until it grows.

**Cost.** None measured. One more comparison for each conversation that is listed.
