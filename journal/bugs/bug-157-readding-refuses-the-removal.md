# A removal was refused for the addition beside it

**Found by** an independent check by a model. "Remove Eve and add Xi" was refused if a rival had just removed Xi, so Eve read on. `bench` counted that as never finishing.

**Cause.** `Seats.asMeant` took every seat for someone who seemed a member as a change of rights, which must not bring back someone who has been removed.

**Fix.** Beside a removal, a seat that gives no rights and takes none is an addition. The change then does the same whichever lands first. Dropping that seat was the other choice, but
"saved" would then have been said of an addition that had not happened. `bench` now counts a change that is neither saved nor refused as a violation, and lists a refusal as such.

That alone did not mend the case as it was found, where Xi was an admin. A command keeps an admin's rights, and to seat her again with them after a removal would give more than was asked.
A command catches up first, so the two changes really overlap, and it now leaves out a seat that changes nothing.

**Tests.** `PipeIT.aRemovalIsSavedWhetherOrNotARivalFirstRemovesWhomItAdds`, and `RivalRemovalsTest.aRemovalThatAlsoAddsSomeoneWhomARivalHasJustRemovedIsSaved`.

**Cost.** None.
