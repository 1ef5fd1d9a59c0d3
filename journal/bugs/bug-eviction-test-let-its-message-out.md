# A test of eviction let its unsent message out

**Found by** CI. `BrowserDeviceTest.afterItsStorageIsEvictedItJoinsAgainUnderANewKey` failed once: the message that should never have left was in the ward.

**Cause.** The test left the page and at once mended the network. Chromium reports a navigation as done while the old page's worker can still be running, and that reconnected and sent. The product was right.

**Reproduced** by making the old page spend 3 s in `pagehide`. The message then got out in 3 of 4 runs. A first guess, that the service worker had answered `site.json` with the page, was wrong.

**Fix.** The network stays cut until the device's lock is free and the storage is gone. With the same delay it passed 8 of 8. Its assertions are unchanged.
The three other tests that mend the network just after a page goes start that device again on purpose, or have first seen it lock.
