# A bot died on its backlog at every start

**Found by** giving `pipe` a container of 512 MiB, and 1,500 messages of 100 KB.

**Cause.** Pages were counted in entries, whatever their size: 1,000 in a follow, 256 in the search for corrections, and 4,096 as listeners are told.

**Fix.** `ConversationState.stretch` ends a page after 2 MiB, and all three read through it. `Conversation.page` gives that to programs. `from(index, n)` still gives `n` messages, as its callers expect.
A larger share of the container for the heap was rejected, since a longer backlog would fill that too.

**Left.** `export`, search and a few looks back still read a fixed number of entries.
