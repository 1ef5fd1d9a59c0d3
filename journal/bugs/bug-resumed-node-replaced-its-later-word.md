# A resumed node replaced the word that exposed it

**Found by** `ResumedMemoryTest`, in one run of fifteen.

**How it showed.** One resumed node reached the witness first. The shard's leader came later, heard of nothing ahead of its log, and gave a receipt at a used index.

**Cause.** A node keeps its last signed word ready to send. It sent that to the witness on the new link, where it replaced the same node's later word. 0.5.0 has the same code.

**Fix.** The first word on a link is signed afresh, and so repeats whatever the witness has just told. That costs one signature.

**Test.** `WitnessedPositionsTest.aResumedNodeDoesNotReplaceItsLaterWordWithTheLastThatItRemembers`.
