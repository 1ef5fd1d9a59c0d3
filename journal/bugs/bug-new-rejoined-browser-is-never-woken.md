# A browser that had joined again was not woken

**Found by.** An independent check by a model, on real processes.

**How it showed.** Its database was damaged, its owner joined again, and the dead device was revoked. The page showed waking as on, and no push came that day.

**Cause.** The page gave the authority its subscription once a day, and the mark of that outlived the device.

**Fix.** Each page that opens a device gives the subscription once.

**Test.** `SignInScreensTest.aDeviceThatReplacesADamagedOneIsWokenToo`.

**Cost.** One more request to the authority each time that the page is opened.
