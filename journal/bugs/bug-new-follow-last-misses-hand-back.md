# `read --follow --last` missed a message that was handed back

**Found by.** An independent check by a model, on real processes.

**How it showed.** A restore lost an urgent message, and the ward went on. A follow that began with `--last 1` never printed it when it came back.

**Cause.** Only the parts that `--last` reached were followed.

**Fix.** Every earlier part is followed from its end.

**Test.** `RestoreIT.aFollowPrintsWhatIsHandedBackAfterTheWardWentOn`.

**Cost.** None.
