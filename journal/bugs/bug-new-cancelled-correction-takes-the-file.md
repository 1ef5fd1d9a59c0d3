# A cancelled correction took the file of the next one

**Found by.** An independent check by a model, on real processes.

**How it showed.** An order was corrected with another file, and its words were corrected again during the upload. The first correction was then cancelled. The version that stood had no file.

**Cause.** The second correction inherited the first one's choice of file before that file existed.

**Fix.** A version inherits only from a file that is saved. If the upload lands after all, its later choice still decides what readers see. The composer shows the file that is on its way.

**Test.** `UploadsTest.aCorrectionKeepsTheFileThatStoodIfTheOneThatItOvertookIsCancelled`.

**What was weighed, or went wrong.** The earlier design showed no file during the upload, and a test asserted that. Now the old file stands until the new one lands, as it does with no second correction. The browser script that showed the bug could press the wrong Cancel, and failed one CI run that way.

**Cost.** None.
