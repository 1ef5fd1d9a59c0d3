# Assertions inside a device's step could not fail

**Found by** the authors: a new test passed before its fix was written.

**Cause.** A device catches whatever a step throws, reports it to its host, and stops. The tests' host only made a note. Five assertions in `CarryOverTest`, `ConversationRoutesTest` and `ConditionsTest` stood inside steps.

**Fix.** `TestHost` throws such a failure on. All five hold.
