# Three more ways to disown an honest last message

**Found by** reading the code after [an earlier fix](bug-countersigned-heads-never-fetched.md). The simulation then showed each. All need a message that no witness and no colleague saw.

| Cause | Fix |
|---|---|
| A node had its heads countersigned twice, a second apart, even if it was still taking up its log | In its first minute it tries every second for as long as the authority signs |
| A device never asked again once a dating was closed, though the witness had reached no node | It asks whenever a conversation with disowned entries is read. The answer can only let more stand |
| A witness asked nodes only about the last hour's revocations | It also asks each node, once, about any that a device names |

Opening the dating again on the device would have been simpler. But keys wait for an open one, so reading a ward would have stopped grants while the witness is down.

**Left.** If every node takes longer than the authority's 8 s to reach its log's end, nobody vouches for the message. That is the known issue of a revocation that nobody dates.

**Test.** Three cases in `UnwitnessedLastEntriesTest`, which failed before.
