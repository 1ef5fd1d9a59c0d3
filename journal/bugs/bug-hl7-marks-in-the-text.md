# Ordinary marks spoiled a message

**Found by** an independent check by a model. A vertical tab in a note, or a byte order mark, got AR. Hexadecimal and formatting escapes were shown as they came.

**Cause.** The last vertical tab was taken as the start, and few escapes were known.

**Fix.** A start must be followed by a header, and `Marks` reads the escapes in one pass. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest` and `MllpServerTest`.
