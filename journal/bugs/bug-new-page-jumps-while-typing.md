# The page jumped to a new conversation in mid-sentence

**Found by** an independent check by a model.

**How it showed.** A role was pressed while the servers stalled. Its user typed "do NOT give heparin" in his ward. The page then opened the role, and "give heparin" was saved there.

**Cause.** The page opened a new conversation whenever the answer came.

**Fix.** `goOnceCreated` opens it only if the user has done nothing else in the page since. Otherwise it just appears in the list.

**Test.** `OrdersTest.thePageStaysWhereItsUserIsTypingWhenAConversationIsCreatedLate`.

**Cost.** None.
