# Results of 0.5.0 were misjudged

**Found by** a model that tried to break [the new design](../hl7-what-stands.md). A final value in a partial report counted as preliminary, a new ward missed old results, and a repeat with a reworded unit got AE.

**Cause.** The import took one status for a whole message, was never carried to another ward, and compared whole lines.

**Fix.** Each line has its own status, a ward without an old copy gets one, and a repeat is known by its values.

**Test.** `Hl7UpgradeIT`.
