# A simulated gateway kept a frozen device through a change of key

**Found by** seed 1012, in which a device accused an honest relay of a broken link.

**Cause.** It was the simulation's mistake. A real server drops every connection when it takes up the authority's new key. The simulation did that at the device's end, which a frozen device reaches only after the frames that have queued up.
So it was pushed an entry that rested on the new key, before it knew that key.

**Fix.** The servers now hang up too. The checker is unchanged.

**Test.** `SuccessionTest.aDeviceThatIsFrozenMeanwhileIsPushedNothingUnderTheNewKey`.
