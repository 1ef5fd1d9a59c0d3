# A copy that met a fork called a saved message refused

**Found by** the simulation (seeds 7000488, 7000662, 7000933 and 7003640).

**How it showed.** A folder was copied while a message waited, and the message then went. The copy was put back, and heard of a fork from the witness before it had read on. It said that the message was refused, though colleagues had it.

**Cause.** In a forked conversation a device refused whatever its store said had never left. Only the process that queued a send can know that.

**Fix.** Any other send stays pending there, like one that is known to have left. The other refusals rest on a void or on the verified chain.

**Test.** `FoundBySimulationTest.aCopyThatMeetsAForkDoesNotCallASavedSendRefused`, which failed first.

**Cost.** A send that waited through a restart and then meets a fork stays pending, even if it never left.
