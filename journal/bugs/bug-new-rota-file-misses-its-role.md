# A rota file was taken, and the old rota stayed

**Found by.** An independent check by a model, on real processes.

**How it showed.** "Cardiology (on call)" made a second role beside "Cardiology on call". A column of jobs headed Role was taken for the roles, and a second column of roles or logins was passed over. Each ended with 0, and calls went to the old rota.

**Cause.** Only five signs counted as punctuation, and the first heading that fitted won.

**Fix.** A new role that differs from a present one only by punctuation is refused, as is a second column of roles or logins. A ditto mark, which made a role of that name, now continues the role above. Making two spellings one role would have changed ids that are stored.

**Test.** `RotaListTest.aSecondColumnOfRolesOrLoginsIsRefusedByName`, which failed first, and `DecreesTest.aRoleInOtherPunctuationIsNotMadeBesideTheFirst`, which was not run without the fix.

**Cost.** Such files must be edited.
