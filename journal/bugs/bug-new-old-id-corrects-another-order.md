# A correction by a ward's old id withdrew another order

**Found by.** An independent check by a model, on real processes.

**How it showed.** After a restore, `send OLD_ID "100 units"` printed "saved at 2". `send OLD_ID "10 units" --correct 2` then withdrew an unrelated order from before the restore, and 100 units stood.

**Cause.** An old id leads a send on to the successor, but an index that is given with it counts in the old part. Nothing said which part "2" was in.

**Fix.** `send` says which part its number counts in. `LaterNumbers` remembers that an old id has been answered with a later part's numbers. From then on an index that fits the user's message in both is refused, unless the two are versions of one message. `--this-part` chooses the old one.

**What went wrong.** At first only `send` remembered, and only `send` refused. The next check got the same wrong dose from the number that `outbox` printed, and acknowledged the wrong call by one from `read`. Those now count too, and `acknowledge` and `save` refuse. A third check found the same of a `read --follow` that was open through the restore, so `read` remembers as it prints each part. A fourth ended `send -` with Ctrl-C, and used `--shared`, which stores nothing. So `send` remembers before it prints, and a shared PC always refuses. That at first did nothing, as a fifth check showed: a shared PC that is given a whole id had fetched no later part. It now fetches each. A number that one device printed and another is given is not guarded, but by the notice beside it.

**Test.** `RestoreIT.anIndexNeverPicksBetweenTwoMessages`, `aNumberIsRememberedThoughItsCommandIsKilled` and `aSharedPcFetchesTheLaterPartsBeforeItTakesANumber`.

**Not taken.** Treating an old id like a title, so that every index which two parts have is refused. A script that takes `conversation` and `index` from `read --json` is right today, and would have broken.

**Cost.** A new option. `pipe` is unchanged, since each of its outcomes names its part, and the manual has a program give that back.
