"""A laboratory sends a final report again, with another note on the order. CONTROL=1: the note is the same."""
from harness.laboratory import *

up("--nodes", 1, users=("ada", "lab"))
ward = new_ward("ada", "lab")
listen(ward)
for hour in ("09", "10"):
    note = f"Phoned {'09' if CONTROL else hour}:00"
    report(f"20270108{hour}10", f"F\rNTE|1||{note}", "NM|NA||140||||||F", "ST|Appearance||Clear||||||F")
shown = standing(ward)
assert "Appearance: Clear" in shown, shown
verdict("ASK THE LABORATORY" not in shown, "the same results to raise no doubt", repr(shown))
