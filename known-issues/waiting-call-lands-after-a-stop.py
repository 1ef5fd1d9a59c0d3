"""A pipe's team call waits behind a file, while its user sends STOP to that role with a command. CONTROL=1 makes the call a `send`."""
from harness import *

up("--nodes", 1)
cm("authority", "role", "Cardiology", "--people", "ben")
call = dev("ada", "send", "Cardiology", "hello", "--json").rows[0]["conversation"]
ward = new_ward("ada", "ben")
chart = W / "chart"
os.mkfifo(chart)
pipe = Pipe("ada")
assert pipe.send(ward, "ready", wait=90)["outcome"] == "saved"
pipe.ask(op="send", conversation=ward, text="chart", file=str(chart))
pipe.ask(ref="give", text="GIVE", **dict(op="send", role="Cardiology") if CONTROL else dict(op="team_call", roles=["Cardiology"]))
assert not pipe.outcome("give", 3)
dev("ada", "send", call, "STOP")
chart.write_text("a chart")
give = until(lambda: [row for row in dev("ben", "read", call, "--json", "--from", 0).rows if row.get("body") == "GIVE"], 90)[0]
verdict("overtaken_by" in give, "the call to be marked as written before the STOP", give["text"])
