# A browser altered text at the edges of its buffers

**Found by** an independent check by a model, in Chromium. "💉15 units" was shown, kept in a draft, saved in a transcript and signed in a correction as "?5 units".
"Thanks 👍" could stop a ward from opening. A Chinese message lost its last digit, and a long run without a space overflowed the stack in search and in quotations.

**Cause.** TeaVM 0.16's UTF-8 coders mishandle a character on the edge of their 512-unit buffers, and its regular expressions recurse for each character.
The tests that run in browsers used chosen examples, all short.

**Fix.** All text goes through the browser's `TextEncoder` and `TextDecoder`, and nothing matches a word with a regular expression.
A row that cannot be made or drawn says so, and keeps its *Acknowledge*.
The same comparison found other differences, none known to have reached a user: `isBlank`, `strip`, `joining`, Base64's decoder, Unicode's tables,
`Stream.iterate`, casts from `double`, and corners of four collections. Each has a patch.

TeaVM's later history also showed that it leaves out a check of an array's bounds after a comparison that need not have held.
`BoundCheckInsertion` takes the place of that pass. TeaVM 0.17 mends much of this, but Maven Central did not offer it. On upgrading, delete each patch that the tests then pass without.

**Cost.** Every array access with a variable index is checked. Bytes that are not UTF-8 may give more `�` than on a JVM.

**Tests.** `TextStories` and `CollectionStories`, which `InBrowsersTest` compares with a JVM in Chromium, Firefox and WebKit. `QuotingTest` has the row that cannot be drawn.
