# A correction whose file was erased held up its author's later sends

**Found by.** An independent check by a model, on real processes.

**How it showed.** She corrected a message without signal, and an admin had erased it. Back online, the correction stayed pending, and her urgent "stop dose" expired behind it.

**Cause.** The fix for correcting an erased message had the relay reject the run, and the device only repeated it. A discarded draft did the same.

**Fix.** The relay says `FILE_GONE`. The device voids that one send, which is refused for that reason, and goes on.

**Test.** `VersionsTest.aCorrectionWhoseFileWasErasedWhileItWaitedHoldsUpNothingElse`.

**Cost.** A new reason in the protocol, and a new `Refusal`. A lying relay can have a message with a file refused at once, as it could by claiming `OVER_BUDGET`.
