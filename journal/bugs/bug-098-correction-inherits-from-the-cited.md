# A second correction ended an urgent call, or brought back a withdrawn file

**Found by** two independent checks by a model.

**How it showed.** #2 corrected #1 with the right chart, or as urgent. #3 mended a word and cited #1. It had the wrong chart again, and was not urgent.

**Cause.** `Content.correcting` copied from the cited version, not from the one that stood.

**Fix.** A correction is now a `post/2`, which states its order of writing and the orders at which its file and its urgency were chosen. The device
fills those in from the chain and its outbox (`Corrections.written`). A reader takes the latest choice among all the versions up to it
(`Annotations.completed`), which covers what the writing device could not know. A correction also carries what its first version replied to.

**Set aside.** Resolving it only at the writer, even as late as sealing, is wrong whenever two devices write during one outage. So is keeping
"the last on the chain stands" and having the writer hold back: a run is signed for a position without sight of the entries just before it.

**Tests.** `VersionsTest`, and the seeded `VersionsModelTest`.

**A wrong guess.** A draft's order was first the highest `long`, which the decoder refuses. Drafts then went out as they were, unreadable.

**Cost.** A new payload type, about 110 bytes longer. A 0.3.0 device cannot read it. Writing one reads from the cited version to the head.
