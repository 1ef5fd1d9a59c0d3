# Two roles whose names differed by a dot became one

**Found by.** An independent check by a model, on real processes.

**How it showed.** "Ward 1.1 on call" and "Ward 11 on call" were listed as one role, so a call to one went to the other's holder.

**Cause.** Roles were compared as people's names are, without any punctuation.

**Fix.** `Names.roleKey` keeps what stands between two digits. A role that exists keeps its id.

**Test.** `DecreesTest.rolesWhoseNumbersDifferOnlyBySignsAreNotOne`.

**Cost.** None. Two roles that were merged stay so until the rota file is loaded again.
