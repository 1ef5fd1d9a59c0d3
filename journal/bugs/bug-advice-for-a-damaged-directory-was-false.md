# The advice for a damaged part of the backed-up directory was false

**Found by.** An independent check by a model, on real processes.

**How it showed.** `verify-backup` said to delete the part, since "a restore does without it". The authority could then not be restored, and no message named the way out.

**Cause.** `Fetching.damaged` had one text for every kind of object. A restore reads only the directory's longest edition, on purpose, since an earlier one would undo revocations.

**Fix.** The common text no longer promises a restore. For a damaged or missing part of the directory, `StoredDirectory` adds which editions to move away if no server has a copy, and that revocations must then be repeated. A damaged edition gets that warning too, since deleting it may leave only earlier ones.

**Test.** `SurveyTest.theAdviceForABadPartOfTheDirectory…` and `theAdviceToDeleteAnEdition…`.

**Left.** A part that earlier editions share is named again for each length, and one that all share leaves nothing to restore.
