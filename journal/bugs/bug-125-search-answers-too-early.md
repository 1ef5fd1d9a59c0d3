# The keeper's search said "no match" too early

**Found by** an independent check by a model. It missed a long ward whose roster was still being fetched, and any earlier title whose key it had not needed.
A phone that could not read a title also took a ward of two for a chat, and seated no keeper.

**Cause.** What a device had not seen or could not read was taken for absent.

**Fix.** `RecordSearch` has a third answer. For a conversation that it cannot rule out, it waits up to 15 s for the roster and fetches history back to the title. What is still undecided is reported as that.
`Titles` tells a locked title from none by the length of the founding record's box.

**Test.** `IncompleteRecordsTest`: the tests of titles.

**Cost.** The first search for words may fetch much of a renamed ward's history. Where a title's key is lost for good, every search for words names that ward, and exits with 4.
