# A strict send that waited landed after its own device's STOP

**Found by** a review of the code by a model, and then shown on real processes.

**How it showed.** A pipe's strict order waited behind a file for another conversation. A command on the same folder sent STOP. The order landed after it.

**Cause.** [To mark such a message](bug-pipe-request-counts-from-its-turn.md), `LaterWords` moved its `seen` up to the STOP, and declared that as skipped. A strict send may skip its author's own messages.

**Fix.** A strict send keeps a `seen` from before the later words, so the device refuses it. It need not wait for them to land either.

**Test.** `HeldUpIT.aStrictSendIsRefusedAfterItsAuthorsLaterWords`, which failed first.
