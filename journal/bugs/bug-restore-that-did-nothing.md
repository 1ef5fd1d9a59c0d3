# A restore that had done nothing let the operator go on

**Found by** independent checks by a model. A node started empty after a restore that hung or failed on the bucket. And `restore --dir` exited with 0 while every server ran.

**Cause.** The mark of an unfinished restore was written only once the backup had been surveyed. Leaving a running server alone counted as success, even if that was all.

**Fix.** A folder without a map is marked before the bucket is opened. With no stopped server, the command fails.

**Cost.** After a failed try, a node starts empty only once its folder is moved away.

**Test.** `SecondRestoreIT`.
