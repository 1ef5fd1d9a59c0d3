"""A laboratory reports a series of two numbers, an hour apart, under a name that has a colon. CONTROL=1: it has none."""
from harness.laboratory import *

up("--nodes", 1, users=("ada", "lab"))
ward = new_ward("ada", "lab")
listen(ward)
name = "Glucose bedside" if CONTROL else "Glucose: bedside"
for hour, value in (("09", 5), ("10", 9)):
    report(f"20270108{hour}10", "F", f"NM|G^{name}^L||{value}|mmol/L|||||F|||20270108{hour}00")
shown = standing(ward)
assert f"{name}: 5" in shown and f"{name}: 9" in shown, shown
verdict("ASK THE LABORATORY" not in shown, "a series to raise no doubt", repr(shown))
