# A revocation split the directory, and the repair no longer worked

**Found by.** An independent check by a model, on real processes.

**How it showed.** An authority that was behind stored a revocation, and an empty witness copied it. After the repair the witness
counted as ahead, for good.

**Cause.** Two copies that had both grown could not be joined, and any difference counted as being ahead.

**Fix.** Only a server with a longer copy holds the authority up. A shorter copy that has branched, or a standby's, hands its
records back, is kept in a file, and is fetched again. The authority takes only what it signed: revocations, certificates with the
invitations that they used, listings of people whom it has never named, the records policy and rotas.

**Test.** `DirectoryTest.aServerThatCopiedARevocationOfARestoredAuthorityHandsItBackAfterTheRepair`, and `AuthorityFaultsTest`.

**What did not work.** Refusing to revoke while behind would be simpler, but a lying node could then prevent any revocation by
claiming to be ahead.

**Cost.** New requests and a new field between servers and the authority. Other orders on a branch that is given up are not taken
back, since a node could forge or replay them: the server's log says to repeat them.
