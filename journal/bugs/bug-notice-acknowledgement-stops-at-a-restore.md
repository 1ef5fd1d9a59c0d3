# Acknowledging a notice did not cover those from before a restore

**Found by** an independent check by a model. They were counted as unanswered.

**Cause.** A read mark belongs to one part of a channel.

**Fix.** The count also reads the later parts' marks. They cover no notice that came back only after the channel had gone on.

**Test.** `WholeAudienceTest.anAcknowledgementCoversANoticeFromBeforeARestore`.
