# An order outlived its expiry when a fast clock was set right

**Found by** an independent check by a model. An order with 10 s to live was written in an outage on a PC that was an hour fast, and could have gone at any time in that hour.

**Cause.** Expiry went by the wall clock alone.

**Fix.** The process that queued a send also goes by its monotonic clock. A later one allows for the clock's error at the time of writing.
If that was unknown, and the send now seems to be from over a minute ahead, it counts from the newest time that the authority had then signed.
We first expired every such send at once. The simulation then showed one refused after 0.7 s.

**Cost.** In that last case a send can expire early. Across a restart, a clock that is set back by under a minute still gains it that long.

**Test.** `ClockSetRightTest`.
