# A bot's private message went to a chat that had become a group

**Found by** an independent check by a model. While the bot was stopped, its partner added a colleague to their chat.

**Cause.** The chat was picked from the device's store, and never checked again.

**Fix.** `ChatWith`, one of the [stored conditions](bug-order-lands-under-the-next-patient.md). `pipe` also catches up briefly first, so that it starts a new chat and is not refused.

**Test.** `ConditionsTest.aPrivateMessageDoesNotLandInAGroup`.
