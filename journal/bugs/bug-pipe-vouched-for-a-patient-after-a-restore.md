# After a restore, a pipe saved an order under a patient whom its author had not seen

**Found by** an independent check by a model, on real processes. It came with a fix for [a needless refusal](bug-pipe-refused-after-a-restore.md), and was never released.

**How it showed.** A bed was Ann's, then Bob's. A program had once declared a `seen` from Bob's time, and had a message unread. After a restore it sent with a `seen` from Ann's time. The order was saved as Bob's.

**Cause.** `PipeSights.now` drops `seen` once there is a successor, so the known title came from all that the program had ever taken in. That fix then vouched for this patient, and overrode the device's own doubt.

**Fix.** That fix is undone.

**Cost.** The needless refusal is back.

**Limit.** With nothing unread the device has no doubt, and such an order [still passes](bug-old-seen-is-ignored-after-a-restore.md).

**Test.** `PipeAfterARestoreIT`, which failed first.
