# A damaged store forgot the root key

**Found by** the project's own review. After a rebuild, whoever had stolen the authority's key could have the device pin a root of their own.

**Cause.** The pin was only a note in the store.

**Fix.** It is also kept in a small file beside the store, with a checksum, and a rebuild takes it from there. The key file was no place for it, since writing that needs the passphrase.

**Test.** `DeviceFolderTest.aRebuiltStoreKeepsTheRootThatWasPinned`.
