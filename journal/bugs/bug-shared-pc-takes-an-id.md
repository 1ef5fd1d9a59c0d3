# At a shared PC, a repeat under an id posted twice

**Found by** an independent check by a model. `teamcall --shared` even advised one.

**Cause.** A sign-in forgets its ids, and only `send` refused them.

**Fix.** Every command and request does.

**Test.** `RepeatsIT`.
