# Another case missed a role

**Found by** a model that tried to break the fix. "GEFÄSSCHIRURGIE" no longer found "Gefäßchirurgie". [A fix](bug-second-role-replaced-the-first.md) had made this.

**Cause.** Case was mapped one character at a time.

**Fix.** The two capitals that are longer than their letter are known, and any of the accents may be left out.

**Test.** `AuthorityCommandsTest`.
