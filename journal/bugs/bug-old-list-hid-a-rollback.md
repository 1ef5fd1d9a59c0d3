# Old disks took the witnesses that their list lacked for gone

**Found by** reading. The model's test assumed it away.

**How it showed.** A node's disk held a panel of three, and a list from when there was one witness. Rolled back while the authority was down, it heard only that one, which had missed the later receipts.

**Cause.** A member that is off the list counts as gone, so that a panel can be mended. But the list may be older than the panel.

**Fix.** A member that the process has never seen listed is dialled and awaited like any other, until the authority has answered a question that was put after the node met it (`CountedWitnesses`).
A restart that hears of a later panel than its log's needs the list from the authority itself.

**Not chosen:** numbering the lists, and putting the number in the panel. A list is only a setting of the authority's hosts, so there is nothing to number it by.

**Cost.** A node that was down while a member was dropped can wait for it for up to half a minute. A restart of most replicas in the middle of a change of panel needs the authority.

**Tests.** `WitnessRuleTest.modelFailsIfOldDisksTakeTheirListForTheLatest` has the old rule, and the test above it the new. `WitnessedPositionsTest.aNodeWhoseListIsOlderThanItsPanelHearsTheMemberThatItLacks`.
