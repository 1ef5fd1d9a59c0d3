# A chat that never was had a line in the list

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** "Untitled conversation" stayed until a reload, after a chat was started again, or by both people at once.

**Cause.** The list hid the device's own unsaved foundings, but knew them by their title. A chat has none.

**Fix.** It knows them by a key without a chain.

**Test.** `ConversationRoutesTest`.
