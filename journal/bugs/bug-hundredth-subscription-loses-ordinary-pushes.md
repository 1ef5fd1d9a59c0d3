# After 100 changes of subscription a phone was woken only for urgent messages

**Found by.** An independent check by a model.

**How it showed.** From reading, as a lead.

**Cause.** The directory keeps no more than that, and the note that takes over left out `every_message`.

**Fix.** The note has a line for it.

**Test.** `RingerTest.aSubscriptionThatTheDirectoryDoesNotKeepIsStillForEveryMessage`.
