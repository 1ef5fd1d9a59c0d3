# An upload saved other bytes than it was given

**Found by** an independent check by a model. The program had refilled its buffer meanwhile.

**Cause.** `OutgoingFile` kept the caller's array.

**Fix.** It copies it.

**Test.** `GivenFilesTest`.
