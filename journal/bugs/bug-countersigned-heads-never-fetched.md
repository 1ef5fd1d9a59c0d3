# An honest message was disowned, though the authority had countersigned it

**Found by** `TurnoverTest`, seed 14, at `1eb6edab` with `Turnover` started at level 2. The test was moved to other dice, and the failure was taken for the
known limit that nobody trusted sees a revocation in time. That guess was wrong.

**What happened.** Message 18 was 220 s old when its author's phone was revoked, amid power cuts of every server. Three things met:

1. The witness did not sync plain heads or pledges, so a power cut put it back at 17.
2. The one node that answered it had just started, had not replayed its log, and said 15.
3. The witness lost power again, which rightly ends a dating. The authority then countersigned 18 for a node, within its 8 s.
   But a witness with a dating of its own neither asked for such heads nor took them. It told the new phone that there was no more.

The first went when witnesses began to sync every commit (`01e79e7f`). The third remained, for any message sent while the witnesses were down.
Two owners added a form of it: the later one's countersigned heads were dropped with the rest of its word.

**Fix.** A countersigned head was in time whenever it arrives. A witness now takes one after its dating has ended, and keeps it through the merge with an earlier dating.
It asks each node that connects for those of the last hour's datings. It calls a dating open for 4 s after it starts, and for up to 4 s while such a node has yet to answer.

**What failed.** Asking the nodes whenever a device asks. Every finished dating was then open at first, and for as long as the relay was down, which `TwoOwnersTest` forbids.

**Test.** Four cases in `UnwitnessedLastEntriesTest`. The three named `itStandsThoughTheWitness...` were seen to fail before their part of the fix.
`theWitnessRemembersALastMessageThroughALossOfPower` fails at `1eb6edab`.

Three more ways were [mended later](bug-dating-closes-too-soon.md).
