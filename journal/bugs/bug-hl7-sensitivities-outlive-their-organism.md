# Sensitivities outlived their corrected organism

**Found by** an independent check by a model. The organism was corrected from E. coli to Klebsiella, and "Sensitivities of E. coli" stood unmarked.

**Cause.** They are another order, which the correction does not name. Their link to it was one digest, and they were not filed under their parent's number.

**Fix.** The parts of the link join an order's list of traits, which has no fixed length, and the order is filed under its parent's numbers too. It is put in doubt while a later line of its parent stands that is neither what it was reported under nor the name in its heading. A withdrawal, a cancellation, and a later report of its own under another name count too.

**Cost.** A culture and its sensitivities are read together whenever either comes. Sensitivities that are sent again with the correction are in doubt for a moment before they are replaced. A name that is only made more exact raises the doubt too.

**Left.** Sensitivities that share no number with their culture and have no OBR-29, since nothing says which culture is theirs (`sensitivities-outlive-their-organism.py`). Also [those that 0.5.0 posted](bug-hl7-old-sensitivities-outlive-their-organism.md).

**Test.** `SensitivitiesTest`, which failed first.
