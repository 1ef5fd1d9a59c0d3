# After a restore, a pipe's old `seen` does not keep an order from the next patient

**Found by** an independent check by a model, by reading, and then shown on real processes.

**How it shows.** A bed was Ann's, then Bob's. A program has declared a `seen` from Bob's time, and has nothing unread. After a restore it sends to the old id with a `seen` from Ann's time. The order is saved. With no restore it is refused.

**Cause.** `PipeSights.now` drops `seen` once there is a successor, so the known title comes from all that the program ever took in.

**Not fixed.** It was found just before the release. Cutting what is known at `seen`, in the part that was named, has not been tried. It could refuse every message of a program that keeps the old id and gives the successor's indexes.

**Way out.** Name the patient in the message.

**Test.** `known-issues/old-seen-is-ignored-after-a-restore.py`.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
