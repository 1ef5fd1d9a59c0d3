# A correction with a slow file landed after a later one, and stood

**Found by** a review of the page by a model. An independent check by a model found the second case.

**How it showed.** "10 mg" was corrected to "5 mg" with a large file, and at once to "2 mg". 5 mg landed last and stood. And offline, a correction
back to the first dose was dropped as changing nothing.

**Cause.** The page wrote a correction from the row on screen, and the last on the chain stood. It ignored what was still on its way.

**Fix.** The page gives a correction its order when Send is pressed, after all that waits (`Citing.written`). The later one stands, and takes the
slow file once that lands. *Correct* starts from the author's last words, saved or not, and "changed nothing" asks the device first.

**Tests.** `UploadsTest.theLastCorrectionWrittenStandsAndTakesTheFileOfOneThatItOvertook`, and two in `OrdersTest`.

**Cost.** None in speed. Between the two landings, the standing version has no file.
