# An unread message from before a restore was not crossed

**Found by** an independent check by a model.

**How it showed.** "stop dose" was unread when the cluster was restored. "give dose", written after the ward had gone on, had no mark, and was saved even if strict.

**Cause.** A sight was taken of the newest part alone. Only a send that moved from the old part was ever marked.

**Fix.** `ConversationReading.sight` asks the earlier parts too, under the same rules for what is set aside or too far back. The letter's existing flag
carries the answer, and the outbox refuses a strict send that has it.

**Test.** `VersionsTest.whatIsUnreadFromBeforeRestoresIsCrossed`.

**Cost.** In the first 10,000 entries after a restore, a sight also reads the end of the old part.
