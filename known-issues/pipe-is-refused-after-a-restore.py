"""A ward had a message before it was tagged with its only patient. After a restore, a pipe that has one earlier message unread sends.
CONTROL=1 has no restore."""
from harness import *

up(users=("ada", "bot"))
ward = new_ward("ada", "bot")
dev("ada", "send", ward, "bed ready")
dev("ada", "tag", ward, "--patient", "Ann", "--patient-number", "H1")
dev("ada", "send", ward, "admitted")
pipe = Pipe("bot")
pipe.ask(op="follow", conversation=ward, **{"from": 0})
admitted = until(lambda: [it for it in pipe.events if it.get("body") == "admitted"], 90)[0]
assert pipe.send(ward, "for Ann", wait=90, seen=admitted["index"])["outcome"] == "saved"
pipe.stop()
dev("ada", "send", ward, "unread")
if not CONTROL:
    backup(*NODES)
    lose_and_resume()
dev("ada", "send", ward, "pulse", "--feed")
# An order that is written before the bot's device has the successor is saved.
assert until(lambda: any(row["index"] > 0 and (CONTROL or row["conversation"] != ward)
                         for row in dev("bot", "status", "--json", "--wait", 90, must=False).rows), 180)
sent = Pipe("bot").send(ward, "give 10 units", wait=90)
assert sent["outcome"] == "saved" or sent.get("reason") == "patient_changed", sent
verdict(sent["outcome"] == "saved", "the order to be saved, as the patient is the same", sent)
