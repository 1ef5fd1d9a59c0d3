# New phones disowned the history

**Found by** independent checks by models. Two colleagues replaced their phones, and orders that both had answered said "do not act on it". The records keeper could be shut out the same way.

Only an unrevoked device's word counted as having seen an entry in time, and none was left. The fix is in [the entry on disowned messages](bug-002-honest-messages-disowned.md).

**Test.** `RevocationDatingTest.theHistoryStandsWhenEveryPhoneHasBeenReplaced`, and `TurnoverTest`.
