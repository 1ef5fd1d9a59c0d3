"""A colleague tags a ward while a bot's device is off. Its pipe then starts with a tag. CONTROL=1 has the device catch up first."""
from harness import *

up("--nodes", 1)
ward = new_ward("ada", "ben")
dev("ada", "add", ward, "ben", "--admin")
dev("ada", "tag", ward, "--patient", "Ann", "--patient-number", "H1")
assert until(lambda: "Ann" in dev("ben", "status", ward, must=False).stdout, 90)
for turn in range(4):
    dev("ada", "tag", ward, "--patient", "Zed", "--patient-number", f"Z{turn}")
    if CONTROL:
        dev("ben", "status", ward)
    pipe = Pipe("ben")
    pipe.ask(op="tag", ref="tag", conversation=ward, patient="Bob", patient_number="H2")
    answer = pipe.outcome("tag", 90)
    pipe.stop()
    if answer.get("outcome") != "saved":
        assert "patient changed" in answer.get("text", ""), answer
        break
verdict(answer.get("outcome") == "saved", "the tag to be saved, as the other came before it", answer, at_times=not CONTROL)
