# A tab looked live while another, stopped one had the device

**Found by** a model that followed a lead: that the tab in front does not recover once a stopped tab is closed.

**How it showed.** In Chromium, the process of the tab that ran the device was stopped with `SIGSTOP`. For 40 s the tab in front showed no warning, and missed a message. It was the same at a shared PC.

**Cause.** A tab said that nothing runs only once a worker of its own had started and failed. A shared PC starts none. Elsewhere the new worker never reported, probably since its script comes through a service worker in the stopped process. The tests stopped only the worker.

**Fix.** A tab in front that hears nothing from the worker for 12 s gives up its calls, whatever it does next. The page then says that Chainmail is not running, and goes on if the worker answers.

**The lead itself** did not hold. The tab in front went on by itself within 24 s of the close, which is when Chromium ended the stopped process.

**Tests.** `aTabThatCannotStartAWorkerInItsPlaceSaysThatNothingRuns` and `onceThatOneIsClosedTheTabInFrontGoesOnByItself` in `BrowserDeviceTest`, and `SharedPcTest.aSecondTabSaysThatNothingRunsWhileTheFirstIsStopped`. [The wait](bug-013-suspended-tab.md) remains.
