"""A pipe's order to a `user` waits behind a file, while its author reads a warning with a command. CONTROL=1 names the conversation."""
from harness import *

up("--nodes", 1)
chart = W / "chart"
os.mkfifo(chart)
pipe = Pipe("ada")
pipe.ask(op="send", ref="hello", user="ben", text="hello")
chat = pipe.outcome("hello", 90)["conversation"]
dev("ben", "read", chat)
pipe.ask(op="send", conversation=chat, text="chart", file=str(chart))
pipe.ask(op="send", ref="order", text="give penicillin", **{"conversation": chat} if CONTROL else {"user": "ben"})
assert not pipe.outcome("order", 3)
dev("ben", "send", chat, "allergic")
assert "allergic" in bodies("ada", chat, "--wait", 90)
chart.write_text("a chart")
assert pipe.outcome("order", 90)["outcome"] == "saved"
order = next(row for row in dev("ben", "read", chat, "--json", "--from", 0).rows if row.get("body") == "give penicillin")
verdict(order["crossed"], "the order to be shown as having crossed the warning", order["text"])
