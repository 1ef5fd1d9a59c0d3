# A restore lost all but a device's last 64 MiB of files

**Found by.** A model that read the manual's limits. An independent check showed it on real processes.

**How it showed.** Of four scans of 20 MiB, the first did not come back.

**Cause.** Sent chunks lay in one ring of 256, in which the newest pushed out what might be the last copy.

**Fix.** A device adds shelves of 256 as it needs them, and empties one only 35 days after it filled. The newest full one always stays.

**Test.** `KeptChunksTest.whatWasSentStaysForFiveWeeksHoweverMuchFollowsIt`.

**Cost.** A device's disk holds five weeks of the files that it sent. A cap that refuses further files was rejected, because it would stop a laboratory's bot. A store that is only in memory, as at a shared PC, keeps one ring.
