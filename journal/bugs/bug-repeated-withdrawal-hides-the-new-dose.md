# A repeated withdrawal hid the dose that had replaced it

**Found by** an independent check by a model. A bot repeated its last requests after a crash.

**Cause.** `pipe` accepted an `id` on `withdraw` and ignored it. So it did on `tag` and `members`.

**Fix.** All three use it.

**Test.** `PagerIT.repeatsUnderTheSameIdsUndoNothing`.
