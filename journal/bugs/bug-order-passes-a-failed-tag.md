# An order can still pass a failed tag

**Found by** an independent check by a model, on real processes.

**How it shows.** The order behind a failed `tag` is saved under the previous patient if the tag named a `role` and ended in an error, or had the id of a saved message.

**Cause.** [The guard](bug-order-behind-a-failed-tag.md) looks only at the `conversation` of a line that failed. And it takes the outcome under the tag's id for the tag's own. By reading, a tag to a `role` is also not checked for a later one.

**Not fixed.** It was found just before the release, and no fix has been tried. Looking a role up can be the very thing that failed, and the guard has already [blocked a bot](bug-repeated-tag-blocked-a-bot.md) once.

**Way out.** Wait for the tag's answer, or name the patient in the message.

**Test.** `known-issues/order-passes-a-failed-tag.py` shows the first case.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
