# A correction left standing what the listener had forgotten

**Found by.** The project's own review. It was a known issue.

**How it showed.** The listener's folder was put back between a result and its correction. Both stood, and the wrong one had no mark.
Reading showed worse: after a forgotten correction of the potassium, one of the sodium was built on the first version, and brought the wrong potassium back.

**Cause.** Only the folder's notes said what had been posted.

**Fix.** Each send is noted by its id. At its start, and each minute, the listener reads its own new messages in every ward, and files those that are not noted by their headings.
A report that may conflict with one puts both in doubt. A message whose newest version is not noted is never written over. A report that is merely sent again leads to the same ids, so its notes come back and nothing is posted.

**Not taken.** Striking out. A message's words give neither a result's code nor which report came first, so an old correction that is sent again would strike out a newer.
The known issue's script asked for that. Its replacement asks that both values say that they may have been replaced.

**Cost.** One more note for each send, and each message is read once more. Results wait up to 5 s after a start for the search, and corrections up to `--wait`. A correction that is posted before the search has ended gets AE. The first search of a long history was not timed.

**Tests.** `ForgottenPostsTest`, whose first test is seeded, and `Hl7IT.aCorrectionPutsInDoubtWhatWasPostedSinceTheFolderWasCopied`.
