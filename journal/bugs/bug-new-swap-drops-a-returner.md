# A swap left a returner out, and was called saved

**Found by.** An independent check by a model, on real processes.

**How it showed.** Someone left the hospital and was invited back while his ward was quiet. A `pipe` change that added him and removed another was saved, and he was no member.

**Cause.** A seat that changes nothing is left out of a change that removes someone. The summary still listed him, since the ward had yet to record his departure.

**Fix.** A seat is never left out for someone who has departed.

**Test.** `OutboxIT.aReturnerIsAddedBesideARemovalThoughTheWardHadYetToDropHim`, which was not run without the fix.

**Cost.** `Conversation.departed` is a new method.
