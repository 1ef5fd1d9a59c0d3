"""A pipe's `off_duty` waits behind a file, while its user says with a command that she is on duty. CONTROL=1 has no file."""
from harness import *

up("--nodes", 1)
ward = new_ward("ada", "ben")
chart = W / "chart"
os.mkfifo(chart)
pipe = Pipe("ada")
assert pipe.send(ward, "hello", wait=90)["outcome"] == "saved"
if not CONTROL:
    pipe.ask(op="send", conversation=ward, text="chart", file=str(chart))
pipe.ask(op="off_duty", ref="off", until=time.strftime("%Y-%m-%d %H:%M", time.localtime(time.time() + 8 * 3600)))
assert bool(pipe.outcome("off", 90 if CONTROL else 3)) == CONTROL
dev("ada", "duty", "--on", "--wait", 90)
if not CONTROL:
    chart.write_text("a chart")
assert pipe.outcome("off", 90)
duty = dev("ben", "duty", "ada", "--json", "--wait", 90).rows[0]
verdict(duty["off_until"] is None, "her to be on duty, which she said last", duty)
