# A recovery phrase stayed on a locked shared PC

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** An unlock failed, and its user walked away. One press of Unlock let the next person in as her.

**Cause.** The field was cleared only by a sign-in that worked.

**Fix.** The field is thrown away at each try, and after 30 s with no key. Emptying it would leave the phrase in the undo history.

**Cost.** After a typing slip, all twelve words must be typed again.

**Test.** `SharedPcTest`.
