# A continued segment was cut

**Found by** an independent check by a model. What followed in an ADD segment was lost, with the critical flag.

**Cause.** Unknown segments were skipped.

**Fix.** ADD is joined to its segment. Any other unknown segment, but for a local one, is shown as it came. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
