# An order outlived its expiry when a fast clock was set right

**Found by** an independent check by a model. An order with 10 s to live was written in an outage on a PC that was an hour fast, and could have gone at any time in that hour.

**Cause.** Expiry went by the wall clock alone.

**Fix.** The process that queued a send also goes by its monotonic clock. A later one allows for the clock's error at the time of writing.
If that was unknown, and the send now seems to be from over a minute ahead, it counts from the newest time that the authority had then signed.
We first expired every such send at once. The simulation then showed one refused after 0.7 s.

**Cost.** In that last case a send can expire early. Across a restart, a clock that is set back by under a minute still gains it that long.

**Test.** `ClockSetRightTest`.

## Second fix

The first one guessed, and so could expire a send early, for which the guarantee had been weakened. The project's own review asked for the promise back.

A send is now stamped with a monotonic clock and its name (`SendAges`). On Linux that is the boot's, so one command ages another's send exactly. Otherwise the device takes only what it can prove:
the time since it first met the send, and a change in the clock's error by the authority's word. The bound from the authority's last signature is gone. A waiting team call ages likewise, and a send whose clock was set back is dated by it too.

**Left, and why.** A clock whose error was unknown is set back across a reboot. Whether the machine was off for a second or an hour, its disk and every clock can hold the same. So either an early expiry or a longer life must be allowed, and the promise rules out the first.

**Cost.** 48 bytes in each pending send.
