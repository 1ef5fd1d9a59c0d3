# A former admin and the relay could have devices erase their copies

**Found by.** A model that reviewed what happens after a restore.

**How it showed.** An order to erase turned up in the old part after its author had been put out of the successor. Two weeks later devices obeyed it.

**Cause.** A device judged the order by the old chain, whose admins never change.

**Fix.** A device keeps its copies if the order lies past the entry that the successor cites, and its author is no admin of the newest part.

The rest is open. She and the relay can still have someone removed, or serve a new device the old part without bodies. A removal that she signs late looks like one that the restore lost, and she can name whoever put her out. Only a date from the witness could tell the two apart.

**Test.** `RulingAfterRestoreTest.noDeviceErasesItsCopyForAnOrderThatTurnsUpAfterItsAuthorWasPutOut`. `FormerRulerTest` shows the rest.

**Cost.** An honest order that comes back that late leaves devices' copies until a present admin erases again.

**The rest, at level 2.** The witness records each conversation's size when it first touches it after the notice (`SizesAtRestore`). Past that, entries by admins who have since been unseated are void (`FormerRulers`).

| Date it by | |
|---|---|
| What had been repeated when she was unseated, with no witness | She names whoever put her out, and the two stories are then alike |
| The witness's head, always | A witness that was lost with the relay is refilled by devices that are behind. A removed admin could then void her own removal by unseating its author, with no lying relay |
| The same, if it has seen a pledge | Pledges that were waiting reach the new disk too |
| **The same, if its store is a week older than the notice** | Chosen. Otherwise it says nothing, and all is as before |

`FormerRulerTest` now passes with such a witness, and `UndatedEntriesTest` has the honest cases. Left: a younger witness. A witness that was rolled back gives too small a size. An honest order that never reached a witness causes an alarm on new devices, once its author is unseated.

**A joiner whose checkpoint lies past the order** got no alarm, since only orders that were verified going forward were noted. But it must read back past the order before it reaches anything that the order erased.
`UndatedOrders` now looks for the order there, once. `FormerRulerTest.norForADeviceThatJoinsPastHerOrder` fails without that.

**A younger witness, on paper.** The week stands for "this store is older than the backup", so we looked for a way to ask that itself. A notice does not date its backup, and only the nodes know that date. Here they are the liars:
they can call the backup older than the store, and the witness is silent again. Without a date, two histories look alike to all honest parties. In one, her removal was done, the witness then lost its disk, and her phone was off until after the restore.
In the other she signs it afterwards. Asking a present admin would give up the promise that a removal which was done stands, and does not help when she names that admin. Nothing was built.
`FormerRulerTest` has the removal and the erasure with a young witness, both expected to fail.
