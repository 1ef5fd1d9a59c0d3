"""A corrected report lists as pending, in German and with status F, a finding that is no number. CONTROL=1 says it in English."""
from harness.laboratory import *

up("--nodes", 1, users=("ada", "lab"))
ward = new_ward("ada", "lab")
listen(ward)
report("202701080910", "F", "ST|MRSA||Nachgewiesen||||||F", "NM|NA||131||||||F")
report("202701080920", "C", f"ST|MRSA||{'Pending' if CONTROL else 'Folgt'}||||||F", "NM|NA||137||||||C")
shown = standing(ward)
assert "NA: 137" in shown, shown
verdict("MRSA: Nachgewiesen" in shown, "the finding to stand, if only in doubt", repr(shown))
