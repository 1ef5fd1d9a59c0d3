# A gateway with a full disk served a revoked device

**Found by.** An independent check by a model, on real processes.

**How it showed.** Something else filled its disk. A leaver was then revoked, and went on reading and sending through it.

**Cause.** A mirror applied a change only once it had stored it.

**Fix.** A revocation that cannot be stored is acted on all the same. The node is then not ready, and sends its devices to others,
because it can no longer give them a current list. The same holds once it is too far behind to see the end of the directory.

**Test.** `DirectoryTest.aNodeThatCannotStoreARevocationActsOnItAndServesNoMoreDevices`.

**Cost.** Such a node serves no devices until it has room.
