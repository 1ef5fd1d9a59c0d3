# Search said that nothing was found in a ward whose key had not come

**Found by** an independent check by a model.

**How it showed.** A new browser answered "No messages found".

**Cause and fix.** See [the excerpt that missed its match](bug-073-excerpt-misses-the-match.md).

**Test.** `SearchRoutesTest.whatWaitsForItsKeyCountsAsNotSearched`.
