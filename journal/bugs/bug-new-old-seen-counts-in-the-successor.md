# What was seen before a restore counted in the successor

**Found by.** An independent check by a model, on real processes.

**How it showed.** A send under a ward's old id was composed just as the device met the successor. "Give heparin" was not marked as crossing an unread "STOP heparin", and a strict send was saved. It showed for 7 of 10 users of `pipe`.

**Cause.** `send` and `pipe` chose the newest part twice: once for the index that had been seen, and again for the send.

**Fix.** They choose it once. Strict lines of `send -` go on in the part where the last was saved, which had the same mistake.

**Test.** `RestoreIT.whatWasSeenInOnePartSaysNothingOfTheNext`, which fails without the fix. A first test raced real commands, and was replaced because it could miss.

**Cost.** None.
