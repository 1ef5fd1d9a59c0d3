# Devices differ on a part from before a restore

**Found by.** The project's own review. It is open in part.

**How it shows.** A device is revoked just before a restore. Members can then differ for good on the old part's title, and on which of that device's last messages are disowned.

**Cause.** Whether an entry came before a revocation was each device's own knowledge.

**Fix.** The witness now [dates a revocation](../../docs/roster.md#revoked-devices) for all. If it has lost its disk too, that record is gone, and devices still differ.

**Tests.** `ReadingAfterRestoreTest.devicesAgreeOnTheTitleThatARevokedDeviceGaveTheOldPart` and `devicesAgreeOnWhetherARevokedDevicesLastMessageStands`, both expected to fail.

**Fixed at level 2.** A revoke entry in the newest part can carry a claim on an earlier one (`EarlierCutoffs`). The old part's log takes those as if they followed its last step, so the same rule settles them.

- Passing on only the vouching would be simpler, but a newcomer presumes a rename good that another member doubts, so the doubts must travel too.
- A colleague's doubt puts nobody out, or any member could have an admin's device remove all whom a lost phone had ever added. The admins get a notice instead, which also tells them why a lone doubter cannot send.
- The first form passed one test and failed the other. A task set for "in 0 ms" while frames are handled runs in the same step, before views are stored, so one part read the other's old view. Two older callers had the same belief. They now use `Task.inNextStep`.
