"""A tag that names a `role` fails, as its patient's name is too long, and an order follows it. CONTROL=1 names the conversation."""
from harness import *

up("--nodes", 1)
cm("authority", "role", "Cardiology", "--people", "ben")
call = dev("ada", "send", "Cardiology", "hello", "--json").rows[0]["conversation"]
to = dict(conversation=call) if CONTROL else dict(role="Cardiology")
pipe = Pipe("ada")
pipe.ask(op="tag", ref="ann", patient="Ann", patient_number="H1", **to)
assert pipe.outcome("ann", 90)["outcome"] == "saved"
pipe.ask(op="tag", ref="bob", patient="Bob".ljust(61, "o"), patient_number="H2", **to)
pipe.ask(op="send", ref="order", text="give 10 units", **to)
assert pipe.outcome("bob", 90)["event"] == "error"
order = pipe.outcome("order", 90)
verdict(order.get("outcome") != "saved", "the order to be refused, and not saved as Ann's", order)
