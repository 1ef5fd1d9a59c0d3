# Transcripts, audits and extracts dropped whom a message was for

**Found by** an independent check by a model, with no script. `read` showed "[for ben]", and the records did not.

**Cause and fix.** Neither `TranscriptParts` nor `audit` read a message's mentions. Both do since `5df1af22`.

**Test.** That commit added none for it.

**Left.** The same check saw that `audit` marks no message as having crossed another. It still does not.
