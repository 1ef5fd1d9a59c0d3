# A coded value lost its first part, and notes were dropped

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). ">^100000" read "100000". Notes before PID, or after a late ORC, vanished.

**Cause.** A code was never shown beside words, and those notes had no owner.

**Fix.** A code with a sign in it is shown, and every note has an owner.

**Test.** `Hl7MessageTest`.
