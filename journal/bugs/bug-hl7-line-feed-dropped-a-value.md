# A line feed dropped a value

**Found by** an independent check by a model. "POS" after a line feed passed for a segment, and was lost with its flag.

**Cause.** Line feeds always ended segments.

**Fix.** They do only if one ends the header, or a known segment follows. A result that is cut short by an unknown segment is refused. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
