"""A bed was Ann's, then Bob's, and a program has declared a `seen` from Bob's time. After a restore it sends with one from Ann's time.
CONTROL=1 has no restore."""
from harness import *

up(users=("ada", "bot"))
ward = new_ward("ada", "bot")
seen = {}
for name, number in ("Ann", "H1"), ("Bob", "H2"):
    dev("ada", "tag", ward, "--patient", name, "--patient-number", number)
    seen[name] = dev("ada", "send", ward, f"{name} is in", "--json").rows[0]["index"]
pipe = Pipe("bot")
pipe.ask(op="follow", conversation=ward, **{"from": 0})
assert until(lambda: [it for it in pipe.events if it.get("body") == "Bob is in"], 90)
assert pipe.send(ward, "noted", wait=90, seen=seen["Bob"])["outcome"] == "saved"
pipe.stop()
if not CONTROL:
    backup(*NODES)
    lose_and_resume()
dev("ada", "send", ward, "pulse", "--feed")
assert until(lambda: any(row["index"] > 0 and (CONTROL or row["conversation"] != ward)
                         for row in dev("bot", "status", "--json", "--wait", 90, must=False).rows), 180)
sent = Pipe("bot").send(ward, "give 10 units", wait=90, seen=seen["Ann"])
assert sent["outcome"] == "saved" or sent.get("reason") == "patient_changed", sent
verdict(sent["outcome"] != "saved", "the order from Ann's time to be refused", sent)
