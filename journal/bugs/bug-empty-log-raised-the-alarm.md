# The hash of an empty operators' log raised the alarm

**Found by** an independent check by a model. `check-log --extends` ended with 5 on an honest log.

**Cause.** The hash was compared only after each act.

**Fix.** It is compared before the first too.

**Test.** `ActsCommandsTest`.
