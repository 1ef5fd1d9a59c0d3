# Results followed an old title

**Found by** an independent check by a model. After a title had passed to another ward, results went to the first until a restart.

**Cause.** A route was resolved once.

**Fix.** The title is checked for each result, and again as it leaves. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7IT`.
