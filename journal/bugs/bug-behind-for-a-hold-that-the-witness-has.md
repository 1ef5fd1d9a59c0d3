# Readers stayed behind for a hold that the witness had

**Found by** the record of a fault run. A hold was lodged with the witnesses, and the nodes were rolled back before any device got it. It was placed again in the successor, but every member's device said for ever that an entry was missing.

**Cause.** Devices handed back only entries that they had verified in the chain. They took from the witness that there was a hold, and left the entry there.

**Fix.** A device hands back each hold, lifting or order to erase that the witness shows with its receipt, if it follows the part's end (`OldChainExaminer`).

**Test.** `HoldsAfterRestoreTest.nobodyStaysBehindForAHoldThatTheWitnessHas`, seen to fail. The fault run was not repeated.

**Left.** A removal that only the witnesses have is repeated, but not handed back, so its part still lacks entries. The epoch that follows it in the same run is not lodged, and a reader could not tell that from a message. So handing back the removal alone would not end it, and that was not tried. `WitnessedChangesTest.nobodyStaysBehindForARemovalThatOnlyTheWitnessesHave` is expected to fail.
