# A message that waited through a restore could lose its file

**Found by.** A model that read the code.

**How it showed.** The file was in the old part and the message in the successor. If the sender stopped just after sending, erasing the old part took the file.

**Cause.** The copy was made after the receipt, from memory, and its failures were ignored.

**Fix.** A message waits until its chunks are in the successor. It goes without one only if every part says that it has none.

**Test.** `HandBackTest.aMessageThatWaitedThroughARestoreTakesItsFileAlong`.

**Cost.** Such a message, a correction that keeps an old file included, waits for the copy, and so does what is behind it. Storing the job for later was rejected, since a sender may never come back.
