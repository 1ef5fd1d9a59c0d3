# A message to a role that had been ended was saved, and reached nobody

**Found by** an independent check by a model. A program had found the role's conversation while the role was listed.

**Cause.** The send did not know that it was meant for a role.

**Fix.** `OnCall`, one of the [stored conditions](bug-order-lands-under-the-next-patient.md).

**Test.** `WholeAudienceTest.aMessageToARoleThatEndsWhileItWaitsIsRefused`.
