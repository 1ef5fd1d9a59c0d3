# Corrected sensitivities stood unmarked if their parent's placer number changed

**Found by** an independent check by a model. They had no filler's number, and their correction gave another placer's number in OBR-29.

**Cause.** [A fix](bug-hl7-sensitivities-outlive-their-organism.md) put the parts of the link to a parent among a sample's traits, where any difference meant another specimen.

**Fix.** Those parts are left out when specimens are compared.

**Test.** `SensitivitiesTest.anotherPlacersNumberForTheirParentDoesNotMakeThemAnotherSpecimen`, which failed first.
