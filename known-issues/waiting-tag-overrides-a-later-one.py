"""A pipe's `tag` waits behind a file, while its user tags another patient with a command. CONTROL=1: it does not wait."""
from harness import *

up("--nodes", 1)
ward = new_ward("ada", "ben")
chart = W / "chart"
os.mkfifo(chart)
pipe = Pipe("ada")
assert pipe.send(ward, "admitted", 90)["outcome"] == "saved"
if not CONTROL:
    pipe.ask(op="send", conversation=ward, text="chart", file=str(chart))
pipe.ask(op="tag", ref="tag", conversation=ward, patient="Ann", patient_number="H1")
assert pipe.outcome("tag", 90) if CONTROL else not pipe.outcome("tag", 3)
dev("ada", "tag", ward, "--patient", "Zed", "--patient-number", "H2")
if not CONTROL:
    chart.write_text("a chart")
assert pipe.outcome("tag", 90)
dev("ada", "read", ward)
dev("ada", "send", ward, "10 units")
order = next(row["text"] for row in dev("ben", "read", ward, "--json").rows if row.get("body") == "10 units")
verdict("Zed" in order, "the next order to be about Zed, who was tagged last", order)
