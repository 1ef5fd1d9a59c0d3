# An erasure destroyed a kept message's chart, and brought back the replaced one

**Found by** an independent check by a model. A chart was replaced at a desk, and an offline phone then corrected the caption of the first version. After `erase --before` the phone's version, a new device saved the old chart.

**Cause.** Readers complete such a correction from the version that its device had missed. The order erased that one.

**Fix.** `erase` ends its order before any version without which a kept message would have another file, patient, urgency or standing, and says so (`ErasureCut`).

A second check showed that a device without the key saw no corrections, and erased as before. It now orders nothing, and exits with 4 (`OutboxIT`).

**Cost.** It reads the messages that it keeps. Whatever follows the needed version stays until a later order.

**Left.** `Conversation.eraseBefore` in Java orders exactly what it is given.

**Test.** `ErasureCutTest`.
