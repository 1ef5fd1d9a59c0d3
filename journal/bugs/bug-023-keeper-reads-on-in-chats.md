# The keeper went on reading chats

**Found by** its authors, who listed it as a limit. An independent check by a model showed it on real processes, and more: a later keeper of wards was seated in such a chat, and read what had been written with no keeper.

**Cause.** A policy could only replace a keeper. So that a ward which shrinks stays covered, every conversation that had had a keeper got the next.

**Fix.** A new warrant, the exemption, takes the keeper out of a conversation of two under a policy that covers no chats. `Coverage` keeps a conversation covered only if it is held or was ever a ward.
The rules cannot see a title, so a modified device could exempt a titled ward of two. The exemption therefore leaves that policy unused, and any honest device seats the keeper again, for good.

A policy that stands now also confirms its keeper, so naming the keeper again mends a seat that a revoked device gave.

**Test.** `RecordsTest.aKeeperOfWardsLeavesTheChatsThatAnEarlierPolicyCovered`, and the vectors.

**Cost.** A new form of entry, which earlier releases cannot read. A chat in which 0.3.0 has already applied the narrower policy needs the keeper to be named once more.
