# After a rebuild, the repeat of a saved send was an error

**Found by** an independent check by a model. A program that believed it would send again under a new id.

**Cause.** The command looked for the first message before the device had fetched it, and took its absence for another message.

**Fix.** It fetches that first. If it cannot, or the message is erased, it gives the first outcome.

**Test.** `RepeatsIT`.
