# A confirmed revocation was lost at a takeover

**Found by.** An independent check by a model, on real processes.

**How it showed.** An authority that was cut off confirmed a leaver. The standby took over, and the leaver read on.

**Cause.** The authority waited for the mirrors that were connected, which may be none, and gave up on slow ones after 2 s.

**Fix.** A change is confirmed only once a node or a witness has synced it. With none following, the authority refuses, except
that it stores a revocation and says that it is not yet safe. The command then exits with 4. Certifying a server needs no copy,
since servers are certified before any runs, and one that the directory lost is listed again when it follows.

**Test.** `DirectoryTest.aChangeThatNoServerHasCopiedIsNotConfirmed`, and the seeded `AuthorityFaultsTest`.

**What did not work.** A majority of the listed servers cannot be the rule: drained nodes stay certified, so that their receipts
remain evidence.

**Cost.** Nothing is enrolled, invited or handed over while no server reaches the authority. The refusal takes 15 s.
