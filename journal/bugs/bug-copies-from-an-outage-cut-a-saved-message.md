# Copies from an outage of the witnesses cut a message that they hold

**Found by** an independent check by a model, on real processes. It is open.

**How it shows.** The nodes' disks are copied while a message waits for the witnesses. Those return, and it is saved. After a rollback to the copies the shard cuts it off, though every disk holds it. It is cut from a follower that was only cut off too. The ward says that messages may be missing, and a device that holds it can hand it back.

**Cause.** Each copy notes how far receipts had gone. That is [how a rival is cut off](bug-resumed-tail-outlived-a-restart.md) when nodes were resumed with their memory, committed something else without a witness, and restarted.

**Why it stays.** The disks are the same in both cases. So are the witnesses' words, once a later one has replaced the word for that entry, since a resumed leader keeps its term. To keep the tail would serve a rival at an index that was used, which is worse than to lose, with a warning, what was saved after the copy.
A witness that kept the checksum of every entry, or of the whole log, could tell them apart. That needs a new format.

**Test.** `ResumedMemoryTest.copiesFromAnOutageOfTheWitnessesKeepWhatWasSavedOnceItEnded`, which is expected to fail.
