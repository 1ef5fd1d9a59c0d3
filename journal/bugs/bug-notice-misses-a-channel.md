# A notice missed 2,000 readers, and was reported as saved

**Found by** an independent check by a model. The sender's new device had the key to only one of two channels.

**Cause.** Channels are known by their titles, and none says how many there are.

**Fix.** `Boards.channelsOf` refuses while a locked title could be a channel's, which its length shows, or while a channel's number is missing among the sender's. `seat` changes the first channel last, so that a run which is cut short leaves such a gap.

**Cost.** Any locked conversation of the sender's that was renamed or restored stops their notices until its key comes.

**Test.** `WholeAudienceTest`.
