# A transcript and an audit hid that a key was missing

**Found by.** An independent check by a model, on real processes.

**How it showed.** A new device with no key wrote a transcript with no messages, and exited with 0. `audit` showed a withdrawn dose unmarked, because the exporter had lacked the key to its correction.

**Cause.** A transcript ended at the last entry that could be shown. An audit took an undisclosed message for one that nobody can read.

**Fix.** The transcript ends with what it lacks, and `export` exits with 4. An audit marks all that the author of an undisclosed message wrote before it as "may have been corrected".

**Test.** `PartialKnowledgeIT`.

**Cost.** None.
