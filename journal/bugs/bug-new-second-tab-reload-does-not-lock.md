# Reloading a shared PC's second tab did not lock it

**Found by** an independent check by a model.

**Cause.** A reload locked only by ending the worker, and only one tab holds that.

**Fix.** A tab notes which sign-in it shows. If it finds the same one after a reload, it locks the PC.

**Test.** `SharedPcTest.reloadingASecondTabLocksItToo`.

**Cost.** Duplicating a tab locks it too.
