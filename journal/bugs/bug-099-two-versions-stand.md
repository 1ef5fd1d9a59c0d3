# Two versions stood for a reader that lacked one between them

**Found by** three independent checks by a model.

**How it showed.** "20 mg" corrected #1, and "2 mg" corrected #2, itself a correction of #1. A device that had joined later, or after #2 was erased,
showed both as standing. So did the audit of an extract that began after #2.

**Cause.** A correction named only the version that it cited, and versions were joined by walking those citations.

**Fix.** A correction names its first version, and how far its device had got. Readers look back that far for a version that was written later.
A reader that may lack a version says so (`Annotations.mayBeCorrected`), which is all that can be done for stored corrections of 0.3.0 whose trail ends.
An extract lists every message whose standing version its range does not show, and the late cancellations that it used to miss.

**Tests.** `VersionsTest.oneVersionStandsOnADeviceThatLacksThoseBetween`, `aDeviceThatCannotJoinCorrectionsOfAnEarlierReleaseSaysSo`, and `VersionsModelTest`.

**What failed.** The look back was first bounded at 10,000 entries. The seeded test then had a device that held everything say that it could not tell.
Now only fetching, and the list of conversations, are bounded.

**Cost.** Extracts have format version 5, and their range is read once more.
