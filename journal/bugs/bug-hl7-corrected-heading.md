# A correction of the side, the time or the test left the wrong report unmarked

**Found by** an independent check by a model, on real processes. "Left breast: carcinoma" stood beside its correction to the right, and read as bilateral.

**Cause.** A later result counted as a repeat if its value was the same. What it was of was not compared.

**Fix.** A repeat must also agree in specimen, site and sample's time, and a correction in its test. A result's own time counts only on the line that is corrected, since many laboratories date every line anew. The rest of a partial report may find the same in another sample.

**Cost.** Two final reports of different specimens under one number and test are in doubt though they agree, unless one lists both or they are a series of numbers.

**Test.** `DoubtByDefaultTest.whateverALaterReportChangesIsStruckOutOrInDoubt`, whose laboratory knows what it changed. It failed first.
