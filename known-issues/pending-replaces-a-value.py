"""A corrected report lists as "Pending", with status F or C, what it does not correct. CONTROL=1 gives that status P."""
from harness.laboratory import *

up("--nodes", 1, users=("ada", "lab"))
ward = new_ward("ada", "lab")
listen(ward)
report("202701080910", "F", "NM|K||6.9||||||F", "NM|CA||3.4||||||F", "NM|NA||131||||||F")
final, corrected = "PP" if CONTROL else "FC"
report("202701080920", "C", f"ST|K||Pending||||||{final}", f"ST|CA||Pending||||||{corrected}", "NM|NA||137||||||C")
shown = standing(ward)
assert "NA: 137" in shown, shown
verdict("K: 6.9" in shown and "CA: 3.4" in shown, "the potassium and the calcium to stand, if only in doubt", repr(shown))
