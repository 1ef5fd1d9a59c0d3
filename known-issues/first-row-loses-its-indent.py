"""A table in a laboratory's text begins with a line break. CONTROL=1: it does not."""
from harness.laboratory import *

up("--nodes", 1, users=("ada", "lab"))
ward = new_ward("ada", "lab")
listen(ward)
rows = ["     Left  Right", "Hip  1     2"]
report("202701080910", "F", "FT|Scores||" + "\\.br\\".join(rows if CONTROL else ["", *rows]) + "||||||F")
shown = standing(ward)
assert rows[1] in shown and rows[0].strip() in shown, shown
verdict("\n".join(rows) in shown, "the headings to stand over their columns", repr(shown))
