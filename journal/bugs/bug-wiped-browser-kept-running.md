# A browser that was wiping itself kept running its device

A browser that was revoked just after it had reconnected logged that its storage had failed. Wiping closes the store, but takes a while, and the device went on with its steps meanwhile. The device is now halted first. `BrowserDeviceTest` showed it once it revoked a browser straight after a suspension was undone.
