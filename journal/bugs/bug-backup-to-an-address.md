# A backup to `s3://…` was written to a local folder

**Found by** an independent check by a model. The command reported success, and made a folder named `s3:`.

**Cause.** Any text was taken as a path.

**Fix.** `TypedPaths` refuses text that starts like a URL or like `host:/folder`. Every path in a command, in `pipe` and in a server's settings goes through it. A folder that really has such a name is `./s3:/…`.

**Tests.** `MainTest.aMistakeIsNamed`, `SettingsTest.aMistakeIsNamedWithItsLine`.
