# A former admin and the relay could have devices erase their copies

**Found by.** A model that reviewed what happens after a restore.

**How it showed.** An order to erase turned up in the old part after its author had been put out of the successor. Two weeks later devices obeyed it.

**Cause.** A device judged the order by the old chain, whose admins never change.

**Fix.** A device keeps its copies if the order lies past the entry that the successor cites, and its author is no admin of the newest part.

The rest is open. She and the relay can still have someone removed, or serve a new device the old part without bodies. A removal that she signs late looks like one that the restore lost, and she can name whoever put her out. Only a date from the witness could tell the two apart.

**Test.** `RulingAfterRestoreTest.noDeviceErasesItsCopyForAnOrderThatTurnsUpAfterItsAuthorWasPutOut`. `FormerRulerTest` shows the rest.

**Cost.** An honest order that comes back that late leaves devices' copies until a present admin erases again.
