# An erasure destroyed a kept message's chart, and brought back the replaced one

**Found by** an independent check by a model. A chart was replaced at a desk, and an offline phone then corrected the caption of the first version. After `erase --before` the phone's version, a new device saved the old chart.

**Cause.** Readers complete such a correction from the version that its device had missed. The order erased that one.

**Fix.** `erase` ends its order before any version without which a kept message would have another file, patient, urgency or standing, and says so (`ErasureCut`).

A second check showed that a device without the key saw no corrections, and erased as before. It now orders nothing, and exits with 4 (`OutboxIT`).

**Cost.** It reads the messages that it keeps. Whatever follows the needed version stays until a later order.

**Programs.** The rule was at first in the command, so Java's `eraseBefore` still did the harm. It is now a condition of every order, which the device checks each time that it signs one (`ErasureLimits`).
That also covers a correction that lands while the order waits, and one in a later part. The order is refused and not shortened, since "saved" would claim an erasure that was not ordered.
`erasableBefore` gives a safe index for one part. An admin's later sends in that ward wait while her device reads, or fetches, what the order keeps.

Our first version looped within one step on a device that lacked older entries: each check asked for them, which woke the outbox to check again. `ErasureAfterRestoreTest` caught it. A device now has one such request open for each place.

**Across a restore.** A later check showed both directions. Erasing an old part took a file from a version in its successor, which the rule above covers.
Erasing a successor took a correction or a withdrawal, and left what it had replaced readable. An order now stops before a correction of a message that an earlier part still keeps (`VersionsTest`).

**Test.** `ErasureCutTest`, and `BucketFilesTest.aProgramsOrderToEraseSparesTheFileThatAKeptCorrectionTakesFromAnother`, which had been expected to fail.
