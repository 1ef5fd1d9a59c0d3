# Keys were lost when a ward moved to its new part

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** After a restore, "0.5 mg" became "0.5g" if a colleague founded the successor meanwhile.

**Cause.** The whole conversation was drawn anew for the new part, with no box until its members had loaded.

**Fix.** Only the timeline is drawn anew. Until the new part has members, the old one decides whether there is a box. So the textarea stays, with its caret.

**Test.** `RestoredPageTest`.
