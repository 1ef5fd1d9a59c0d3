# A node that was cut off from the authority hid a revocation

**Found by** an independent check by a model.

**How it showed.** One line between two sites was cut. A phone at the far site was revoked, and went on reading what a colleague there wrote, for minutes.

**Cause.** A node learned of revocations only from the authority, although the nodes beside it knew.

**Fix.** Each node asks the others once a second whether their list is longer, and checks the answer against the authority's signed head. It cuts those devices off, and gives the longer list to the rest, which change keys.
Sending its devices away instead would let the authority's death, just after a revocation, stop every gateway that had missed it.

**Cost.** One small message a second on each link.

**Left.** Only revocations pass this way, and only up to 20,000. A node that is cut off admits no new device, as before.

**Test.** `CutOffFromAuthorityTest`.
