# A role's new holder had no Acknowledge button

**Found by** an independent check by a model.

**How it showed.** She had the call open when she was given the role.

**Cause and fix.** A handover did not change the revision by which the page reads its rows again. Now it does.

**Test.** `AdministrationTest.aNewHolderCanAcknowledgeACallThatSheHasOpen`.
