# A tab that is suspended without notice keeps the device

**Found by.** The authors, who listed it as a limit.

**How it showed.** One tab's worker runs the device for all tabs. If the browser stops that worker with no `freeze` event, the other tabs wait.

**Cause.** A Web Lock can be stolen, but the store is open through a synchronous handle on the private file system, which is exclusive. No other tab can take that from a worker that still exists.

**Fix**, after [a check of that argument](../arguments-that-were-checked.md):

- A tab in front steals the lock if the worker has been silent for 12 s, unless its tab says that it is still starting.
- In a browser that has no `freeze` event, a hidden tab's worker closes the store 50 ms after each step, and opens it for the next.
- Each worker steals a second lock before it first opens the store. One that opens it again and has lost that lock starts afresh, so it never signs by what it remembers.

**Cost.** In Firefox and Safari, a hidden tab opens and closes its database for each burst of work. That was not timed.

**Still open.** A worker that is suspended while it has the store open keeps it, and the other tabs say so. Ending that takes a store whose transactions another tab can abort, such as IndexedDB, and so a migration and asynchronous steps.
A shared PC takes nothing over, because the old worker could answer the next user's tabs as it wakes.

**Tests.** Three in `BrowserDeviceTest`, of which the last is expected to fail, and `FirefoxDeviceTest`. They imitate a suspension. No browser that suspends tabs by itself has been tried.
