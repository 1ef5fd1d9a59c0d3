# An export from before a restore showed a withdrawn dose as standing

**Found by.** A model that wrote tests for the known issues.

**How it showed.** "10 mg" was sent, the relay was restored, and the dose was corrected to "5 mg". `audit --messages` on an export of the old part printed "10 mg" with no mark.

**Cause.** An export held one chain, and the correction lay in the successor.

**Fix.** An export goes on into every later part, under one closing signature, so no part can be cut off or swapped. The audit checks that each part continues the one before, and marks corrections across them. Listing the corrections, as an extract does, would have left them on the exporter's word.

**Test.** `ExportAfterRestoreTest`, `AuditCommandTest`, and a sample in `conformance/`.

**Cost.** A new version of the format, which 0.3.0 refuses by name. Only the export of a restored part that has gone on uses it, and that file is larger.
