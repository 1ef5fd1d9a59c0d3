# A restore repeated a removal, and not the addition that had undone it

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the backup Ben was removed by mistake and added again. The witness showed the removal, which was repeated. The addition came back later, and Ben stayed out.

**Cause.** An addition is not repeated for someone on whom the successor has decided anew, and the repeated removal counted as that.

**Fix.** It no longer counts. No addition is repeated while the witness shows a later removal.

**Test.** `RulingAfterRestoreTest.someoneWhoWasRemovedAndAddedAgainComesBackWithThatEntry`, seen to fail.

**Left.** A repeated demotion looks like a new one, so a promotion that had undone it must be made again by hand. Guessing could give rights back to someone who had just lost them. `someoneWhoWasDemotedAndPromotedAgainEndsAsAnAdmin` is expected to fail.

**Since then** a repeat is [marked](../wanted-roster.md) at level 2, and that test passes.
