# `cluster resume` refused a list of authorities

**Found by** an independent check by a model. With a standby in `CHAINMAIL_AUTHORITY`, as the manual advises, `resume` exited with 2.

**Cause and fix.** Its `--at` took one address, where every other command's takes a list. It now takes a list.

**Test.** `MainTest.aMistakeIsNamed`.

**Cost.** None.
