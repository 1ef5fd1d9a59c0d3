# A restore lost the wraps of a phrase

**Found by** its authors, and shown on real processes by an independent check by a model. A phrase that was made after the backup opened nothing after the restore.

Nobody made its wraps again. Each of its user's devices now does so when it hears of a restore. See [the entry on phrases](bug-115-phrase-misses-a-ward.md).

**Test.** `LostPhonesTest.aPhraseThatIsNewerThanTheBackupOpensTheWardAfterARestore`.
