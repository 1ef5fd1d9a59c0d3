# A Java program's handle stayed on the old part of a restored ward

**Found by.** An independent check by a model, on real processes. The cancelled message was found by reading.

**How it showed.** `last(1)` gave a dose that had since been corrected, and `crossedBy` named nothing for a message from `follow`. `explainOverruled` passed over a cancelled message that had landed since the restore,
so its readers were not told. A strict send with the index of the message last followed was refused.

**Cause.** `send` and `follow` go on into the successor, and these calls did not.

**Fix.** `last` reads back from the newest part, `crossedBy` asks the message's own, and `overruled` lists every part's, with the part.

**Not changed.** An index that a handle is given counts in its own part, so the strict send is still refused unless it goes to `part(message.conversation())`. In a real ward most indexes fit both parts,
and taking the later would let a send pass messages that its author had not read. The manual now says so.

**Tests.** `RestoreTest.conversationsGoOnByThemselves` and `OverruledTest.aProgramThatKeepsItsWardsOldIdStillExplainsWhatItCancelledTooLate`. Both failed first.

**Cost.** `Overruled` has a new component, `part`.
