"""A `members` that removes one person and adds another waits behind a file, while that other is removed. CONTROL=1 only adds."""
from harness import *

up("--nodes", 1, users=("ada", "ben", "cy"))
ward = new_ward("ada", "ben,cy")
os.mkfifo(W / "chart")
pipe = Pipe("ada")
pipe.ask(op="status", ref="before", conversation=ward)
assert pipe.outcome("before", 90)
pipe.ask(op="send", conversation=ward, text="chart", file=str(W / "chart"))
pipe.ask(op="members", ref="change", conversation=ward, add=["cy"], remove=[] if CONTROL else ["ben"])
time.sleep(3)
dev("ada", "remove", ward, "cy")
(W / "chart").write_text("a chart")
assert pipe.outcome("change", 90)
pipe.ask(op="status", ref="after", conversation=ward)
members = pipe.outcome("after", 90)["members"]
verdict("cy" not in members, "the later removal of cy to stand", members)
