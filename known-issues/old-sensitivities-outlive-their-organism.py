"""Release 0.5.0 posted a culture and its sensitivities, and the organism is corrected after the upgrade.
CONTROL=1: this release posted them."""
from harness.laboratory import *

sensitivities = "OBR|2||A1|Sensitivities" + "|" * 21 + "F|ORG^1^E. coli|||^A1\rOBX|1|ST|AMX||S||||||F"
first = ("202001080910", "F", "ST|ORG|1|E. coli||||||F\r" + sensitivities)
if CONTROL:
    up("--nodes", 1, users=("ada", "lab"))
    ward = new_ward("ada", "lab")
    listen(ward)
    report(*first)
else:
    ward = posted_before_the_upgrade(*first)
report("299901080920", "C", "ST|ORG|1|Klebsiella||||||C")
shown = standing(ward)
assert "Klebsiella" in shown and "AMX: S" in shown, shown
verdict("AMX: S\n  This may have been replaced" in shown, "the sensitivities to be in doubt", repr(shown))
