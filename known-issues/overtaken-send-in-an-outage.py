"""In an outage, a feed of the same device gets ahead of an urgent `send` while that tries to catch up. CONTROL=1 keeps the feed quiet."""
from datetime import datetime

from harness import *

up("--nodes", 1)
ward = new_ward("ada", "ben")
feed = spawn(CM, "send", ward, "-", "--feed", "--expiry", 600, "--home", W / "ada", stdin=subprocess.PIPE, text=True)
print("first", file=feed.stdin, flush=True)
assert until(lambda: "first" in bodies("ben", ward, "--from", 0), 180)
dev("ben", "send", ward, "something that ada has not read", "--wait", 90)
assert until(lambda: dev("ada", "send", ward, "mine", "--feed", must=False).returncode == 0, 180)
send_signal(signal.SIGSTOP, "n1")
urgent = spawn(CM, "send", ward, "BLEEDING", "--urgent", "--wait", 3, "--expiry", 600, "--home", W / "ada")
while urgent.poll() is None:
    if not CONTROL:
        print("routine", file=feed.stdin, flush=True)
    time.sleep(0.3)
send_signal(signal.SIGCONT, "n1")
assert urgent.returncode == 4, "the message must be kept"
assert until(lambda: "BLEEDING" in bodies("ben", ward, "--from", 0), 180)
rows = [row for row in dev("ben", "read", ward, "--json", "--from", 0).rows if "body" in row]
landed = next(row for row in rows if row["body"] == "BLEEDING")
written = {row["index"]: datetime.fromisoformat(row["time"]).timestamp() for row in rows}
was_overtaken = any(index < landed["index"] and at > written[landed["index"]] + 0.5 for index, at in written.items())
verdict(not was_overtaken or "overtaken_by" in landed, "it to come first, or be marked as written first", landed, at_times=not CONTROL)
