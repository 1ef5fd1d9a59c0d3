# Promises had left the manual

**Found by** a model that compared `docs/guarantees.md` of 0.2.0 and 0.3.0. Eight promises had gone, or lost strength, when the page was shortened.

**Fix.** All eight are back, each with its test. Seven had kept theirs. That an emptied witness gets its *evidence* back had none, and now has
`WitnessTest.aWitnessThatLostItsDiskGetsItsEvidenceBackFromADevice`. The product did not change.
