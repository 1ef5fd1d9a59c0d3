# `save` and `acknowledge` said nothing of a correction

**Found by.** An independent check by a model, on real processes.

**How it showed.** The file of a withdrawn version was saved, and a withdrawn call acknowledged, with no word that another version stood.

**Cause.** Both commands looked at the one message alone.

**Fix.** They catch up, and give the caveats that `read` would.

**Test.** `OutboxIT.savingOrAcknowledgingAWithdrawnVersionSaysSo`.

**Cost.** Both read the conversation from that message on.
