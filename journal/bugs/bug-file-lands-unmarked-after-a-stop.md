# An order with a file landed unmarked after its author's later STOP

**Found by** an independent check by a model.

**How it showed.** While the nodes were paused, one command sent an order with a file, and a later one on the same folder sent "STOP insulin". The order landed second, with no mark.

**Cause.** Readers looked for later words only from the author's other devices. The page declares those of its own device, but the command line and Java do not.

**Fix.** For a message with a file, readers also look at what its own device wrote after its `seen`, and mark it as overtaken if that is dated over half a second later.

**Cost.** Such a message reads up to 1,024 stored entries. Readers of 0.5.0 show no mark.

**Test.** `VersionsTest.aFileThatLandsAfterLaterWordsOfItsOwnDeviceIsMarked`.
