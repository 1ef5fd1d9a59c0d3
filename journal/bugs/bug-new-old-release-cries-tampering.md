# A browser reported tampering after an upgrade

**Found by.** An independent check by a model, on real processes.

**How it showed.** A browser starts the release that it has cached. That met a new form of entry, recorded a broken link, and kept the alarm after it had updated.

**Cause.** New forms of entry and message had been added under the same version of the connection. For the same reason an old device went on showing a dose that a new correction had withdrawn.

**Fix.** Connections are of version 3. An older program cannot connect, and is told to upgrade.

**Test.** `AdmissionTest.anUnknownVersionIsRefusedByNameAtEitherEnd`.

**What was weighed, or went wrong.** Clearing the alarm after the upgrade would also have cleared a true one at that index.

**Cost.** A device of 0.3.0 can neither send nor receive until it is upgraded.
