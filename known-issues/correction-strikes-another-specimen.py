"""Release 0.5.0 posted one specimen's glucose. Another's is corrected, in a line that has no time, before its first report has come.
CONTROL=1: that report comes first."""
from harness.laboratory import *

ward = posted_before_the_upgrade("202001080910", "F", "NM|G||2.1||||||F|||202001080830")
if CONTROL:
    report("299901080910", "F", "NM|G||9.9||||||F|||299901080850")
report("299901080920", "C", "NM|G||6.6||||||C")
shown = standing(ward)
assert "G: 6.6" in shown, shown
verdict("G: 2.1" in shown, "the first specimen's glucose to stand, if only in doubt", repr(shown))
