# A device that the directory had lost outlived its user

**Found by.** An independent check by a model, on real processes.

**How it showed.** It was admitted, was in no list, and read and wrote after `revoke --leaver`.

**Cause.** Nodes checked only the signature and the revocation list.

**Fix.** A node admits only a device that its directory lists, of a user who has not left. The authority asks the same of devices
and operators. Witnesses turn away a leaver's unlisted device, and nodes a leaver's unlisted operator. A leaver whom the directory
has lost still gets a departure, so wards drop them.

**Test.** `RelayNodeTest.aDeviceThatTheDirectoryDoesNotListIsTurnedAway` and
`DirectoryTest.anOperatorThatTheDirectoryLostMayDoNothing`.

**Cost.** A device that was enrolled after the backup of a restored directory must be enrolled again. A node that lags turns a new
device away until it has caught up.
