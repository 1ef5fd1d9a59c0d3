# Dates that a device could not vouch for

Three known issues of 0.4.0 came from a device that did not know the time, or what had happened in it.

## The clock was set while a message waited

A new process corrected a waiting message's date by the clock's *present* error. If the clock had been set while the device was off, the date was wrong by that much.

| Option | |
|---|---|
| A field in each send | Changes three stores' layouts |
| Errors by stretches of wall time | The stretches overlap once a clock is set back |
| **One note, with the latest error and the pending sends that had another** | Chosen (`ClockErrors`). A send writes it only when the error has changed |

If the device could not tell its error at the time either, the present one is still the best guess. Tests: `LongWaitsTest`, `MessageDatesTest`.

## A message that was in time was marked as perhaps late

Its sender was off until after its expiry, and a receipt bears no time. But a reader who had it at once knows better.

The first plan was for such a reader to ignore the remark. That is wrong for a bot that allows ten seconds, because readers know arrivals only to two minutes.
So at level 2 the remark says how long its sender had allowed. A reader drops the mark if that covers the two minutes, and it has no record of a late arrival, nor can have lost one.
Other readers keep it: for them the message may indeed have gone late. Test: `OverruledTest`.

## A fast clock, and no authority

An old revocation head and a fast clock look the same, and only the authority can tell them apart. So the letter says at level 2 that its date is unchecked.
A reader who had it within two minutes of that date shows nothing, so that an outage of the authority does not mark every message. One who happens to come online just then is not told either.

The flag is in the letter and not in an extension, since it is known only at sealing, and applies to every type of payload. Test: `ClockJumpsTest`.

## The clock was set back while the machine was off

A send that was found dated in the future was taken to be new, and so got its whole life again. Nothing measured how long the machine was off, so it now expires, and its author is told.
The cost is that a send with hours to live expires too. Test: `ClockJumpsTest`, which had been expected to fail.
`ClockSetRightTest` had asked that such a send go after 20 s. The device sees the same there as after 10 minutes, so that case now asks for expiry.

If the clock has passed the time of writing again, nothing shows that it was set. A new test there is expected to fail.
Expiring every send at a restart would end that, but a browser restarts at each reload.

## What needs a change of format

Only the authority tells a device the time. Receipts and witnesses' answers bear none.

| Still open | Why nothing at hand settles it | Design |
|---|---|---|
| A fast clock while the authority is away | A jump of the clock against the monotonic one is also what a paused virtual machine sees when its clock is put right. To undo it would misdate those messages instead | Witnesses sign their time in their answers |
| "May have gone late", for a reader who was away | Neither she nor the sender saw when it landed, so the words are true | A receipt bears the time of the commit, which counts only if a witness bears it out |
