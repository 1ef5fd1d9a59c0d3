# Accepted results lost the words that said what they were of

**Found by** an independent check by a model. Reports of opposite meaning read alike.

**Cause and fix.** Four rules each dropped something as noise.

| Dropped | Now shown |
|---|---|
| The group of any prose | If several codes share a group |
| A result's local name | If it differs from the first |
| Which specimen a result follows | If there are several |
| A code without a system, as in `A^POS` | Unless the words begin with it |

**Test.** `Hl7MessageTest`.
