# A team call misreported who was being called

**Found by.** An independent check by a model, on real processes.

**How it showed.** It said "calling ben" of a holder with no device, and still said so after *I have reached them*. A withdrawn call read as "not called". The page lost its warning once two people were called, and an earlier call could not be opened again.

**Cause.** A role's part held only who owed an answer. Each screen added what it could.

**Fix.** The device works out who is not woken, and whether the call was ended or withdrawn, for the page, the command line and `pipe` alike. The page lists every call that is still open.

**Test.** `WhoIsCalledTest.aTeamCallSaysWhoIsNotWokenAndWhatBecameOfIt`.
