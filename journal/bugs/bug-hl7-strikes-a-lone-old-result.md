# After the upgrade, a lone old result was struck out by another sample or an older correction

**Found by** an independent check by a model. A glucose of 2.1 from 0.5.0 gave way to the sample of two hours later.

**Cause.** Doubt needed a second result that fitted. The time of posting was compared only between reports of one status.

**Fix.** A later result that names a sample puts the old one in doubt, unless it is a corrected line (or ends a preliminary one) with no time or site but its order's. Times are compared whatever the status. `Hl7UpgradeIT` now dates its correction after the old posts, and asserts the same.

**Cost.** A laboratory that dates every line gets doubts, and no strikes, on what 0.5.0 posted. It left a correction that [comes before its own first report](bug-hl7-correction-before-its-report.md), and one from [a clock that is ahead](bug-hl7-clock-ahead-strikes-a-newer.md).

**Test.** `OldPostingsTest`, which failed first.
