# A damaged database stopped a browser for good

**Found by** an independent check by a model, which zeroed one page of it. The page gave no advice, and turned down a new invitation.

**Cause.** Damage was a failure like any other, so the worker started again on the same file for ever, and still counted as joined.

**Fix.** Damage, or a record that does not decrypt, leaves a mark beside the database. The page then says so, tells how many messages were unsent, and takes a new invitation.
The file is deleted only when she joins. It is not rebuilt as a folder is, because the browser's signing key lies in the same file.

**Test.** `BrowserStorageTest.oneWhoseDatabaseIsDamagedSaysSoAndJoinsAgain`.

**Cost.** She needs a new invitation or a sign-in, and the text of unsent messages is lost.
