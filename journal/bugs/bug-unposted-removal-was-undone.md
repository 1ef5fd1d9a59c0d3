# A removal that no device had posted was undone by a restore

**Found by** the project's own tests, and kept as a known issue.

**How it showed.** An admin removed a nurse, and the admin's device went offline before it told a witness. A restore lost the entry, and the nurse read on. A legal hold could be lost in the same way.

**Cause.** Only devices gave these changes to the witnesses, after the receipt.

**Fix.** At level 3 the leader lodges them with its panel before it shows them to anyone, as it does positions. Those witnesses sync them, and pass them on until both owners have stored them. One was enough at first, which left a removal on a single disk while the other was down (`LodgedChangesTest`). It still is once 128 MB wait, so that a dead owner stops no receipts.
A new leader repeats that for the entries that it has not seen shown, up to 4,096, which it finds in its log.

The owner also keeps the receipt, and shows it only after a restore. At first it did not, and an independent check by a model found exports that called such a part whole.

| Not chosen | Why |
|---|---|
| The leader waits for an owner | An owner can be seconds behind in a storm of reconnections, and all of the shard's output would wait with it |
| The change goes with the first lodgement | It holds a receipt, which resumed memory must not let out |
| It counts as its sender's report | The relay could then fill the places for heads that members post |

**Cost.** A batch that holds such a change takes a second round trip to the witnesses and their sync, and later output waits behind it.

**Left.** Foundings still go only by devices, as did [orders to erase](bug-honest-erasure-was-a-broken-link.md). A change is called done, as before, once its device has read it back.

**Tests.** `UnpostedChangesTest` and two cases of `UnwitnessedLeaderTest`. The simulation has no lodgements, so its test of this was dropped.
