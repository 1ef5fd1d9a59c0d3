# After a restore, a rota and a lost leaving added and removed one person for ever

**Found by.** The simulation, in a run that never ended.

**How it showed.** Someone on a rota had left a role's conversation, and a restore lost that. In the successor the rota seated her and an admin's device put her out, many times a second. Nothing could be sent.

**Cause.** Only an admin's addition cleared someone whom the old chain had put out. A rota's seat did not, and is given again after every removal.

**Fix.** `LostRights` counts a rota's seat as a new admission, unless the role itself is in doubt. Whether that rota still stands is checked before any key is given, as always.

**Test.** `RotaAfterRestoreTest`.

**Cost.** None.
