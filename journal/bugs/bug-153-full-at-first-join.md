# A browser that was short of room at first could never join

**Found by** an independent check by a model, from reading sqlite-wasm.

**Cause.** `initialCapacity` is no guarantee. The library adds files only to a pool that has none, and a first try without room left one, so there was never a second for the log.

**Fix.** Each opening calls `reserveMinimumCapacity`.

**Test.** `BrowserStorageTest.oneThatWasShortOfRoomAtItsFirstInvitationJoinsLater`.

**Cost.** None.
