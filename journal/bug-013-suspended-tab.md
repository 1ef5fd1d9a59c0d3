# A tab that is suspended without notice keeps the device

**Found by.** The authors, who listed it as a limit.

**How it showed.** One tab's worker runs the device for all tabs. If the browser stops that worker with no `freeze` event, the other tabs wait.

**Why it is not fixed.** A Web Lock can be stolen, but the store is open through a synchronous handle on the private file system, which is exclusive. No other tab can take that from a worker that still exists. A copy of the store would make two copies of one device, and the suspended one may hold a send that the copy lacks. So the other tabs say which tab to close, and nothing is lost.

**Test.** `BrowserDeviceTest.aTabThatIsSuspendedWithoutNoticeLeavesTheDeviceToo`, which is expected to fail.
