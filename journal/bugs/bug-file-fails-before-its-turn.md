# A file failed before the turn that it was given

**Found by** [a benchmark](../files-give-way.md#measured) of 200 photos a second, in which 501 failed.

**Cause,** from reading. A busy gateway tells a chunk to come back up to 30 s later. The device gave up 30 s after it first asked, whatever it had been told, and said that the relay "did not answer".

**Fix.** A chunk keeps the turns that it is given for two minutes, which is as long as a send waits by default. After that it is refused because "the relay is too busy for files".

**What was dropped.** The first version waited ten minutes, for every file. But a message's words wait with its file, so an urgent call would have been held back for that long. An urgent message's file is still refused after 30 s.

**Test.** `FilesInACrowdTest`, in which the gateway's answers are replaced. Two of its cases were seen to fail without the fix. The benchmark was not run again.

**Cost.** In a lasting overload, the sender of an ordinary file is refused up to two minutes later than before.
