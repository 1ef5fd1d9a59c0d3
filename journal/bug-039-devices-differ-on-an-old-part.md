# Devices differ on a part from before a restore

**Found by.** The project's own review. It is open in part.

**How it shows.** A device is revoked just before a restore. Members can then differ for good on the old part's title, and on which of that device's last messages are disowned.

**Cause.** Whether an entry came before a revocation was each device's own knowledge.

**Fix.** The witness now [dates a revocation](../docs/roster.md#revoked-devices) for all. If it has lost its disk too, that record is gone, and devices still differ.

**Tests.** `ReadingAfterRestoreTest.devicesAgreeOnTheTitleThatARevokedDeviceGaveTheOldPart` and `devicesAgreeOnWhetherARevokedDevicesLastMessageStands`, both expected to fail.
