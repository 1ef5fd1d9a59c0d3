# A wrong clock deleted a damaged store early

**Found by.** A reading of the code by a model, after the same mistake in `erase`.

**How it showed.** A device's damaged store, which may hold the last copy of what was unsent, was deleted at the next opening if the clock had jumped by 30 days.

**Cause.** Its age was the difference between two readings of the device's clock.

**Fix.** Both readings are now the authority's. The first is kept in the folder.

**Test.** `DeviceFolderTest.aDamagedStoreIsKeptForThirtyOfTheAuthoritysDaysWhateverTheDevicesClock`.

**Cost.** A device that never reaches the authority keeps the folder. One that 0.3.0 set aside gets 30 days from the upgrade.
