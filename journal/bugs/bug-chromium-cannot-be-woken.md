# Chromium, and Chrome outside its stable channel, could not be woken

**Found by.** An independent check by a model.

**How it showed.** From reading, as a lead: such a browser would be told that the hospital does not use its push service.

**Cause.** Chromium's source gives those builds endpoints at `jmt17.google.com` (`kPushMessagingStagingGcmEndpoint`), which the default list lacked.

**Fix.** It is on the list, and so is `fcm.google.com`, which one version of that source has for the same builds. Mozilla's host agrees with its push server's sample settings. Apple's and Microsoft's were compared only with other projects' lists. No real push service was tried.

**Test.** `PushServicesTest.everyChannelOfChromeIsAllowedByDefault`.
