# A mute hid the correction of a dose from the nurse who was giving it

**Found by.** An independent check by a model, in the page.

**How it showed.** In a muted ward she replied "giving it now". The dose was corrected, and someone answered her with "STOP". Both were silent.

**Cause.** Only mentions and urgent messages passed a mute.

**Fix.** Both now count as mentions of her. `Repliers` decides that for the sender's push and for her own unread count.

**Not taken.** Counting every reply as a mention. Each would be a request to the authority, which also serves urgent calls.

**Cost.** The authority learns of these as it does of any mention. They say "You were mentioned" in a ward that is not muted, too.
A correction looks back 1,000 entries, and not across a restore.

**Test.** `QuietPhonesTest.whoeverRepliedToAMessageHearsOfItsCorrectionAndOfAnAnswerThroughAMute`.
