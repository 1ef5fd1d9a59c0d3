"""A shard is restored and resumed. Later n1 and n2 lose their disks while n3 is off. They get the same backups, n3 is abandoned, a node is added,
the cluster is resumed, and Cleo hands back "stop dose". n3 then returns with its disk. CONTROL=1 empties that first."""
from harness import *

up(users=("ada", "ben", "cleo", "dan", "eve"))
first, second = new_ward("ada", "ben", "A"), new_ward("cleo", "dan,eve", "B")
dev("cleo", "send", second, "give dose")
backup(*NODES)
dev("ada", "send", first, "hello")
dev("cleo", "send", second, "stop dose")
lose_and_resume()
dev("ada", "read", first)
leader = lambda: status()["shards"][0]["leader"]
for _ in range(2):  # Time passes, with its elections.
    cm("cluster", "stop", node := leader())
    start(node)
    assert settled()
kill("n3")
restore("n1", "n2")
start("n1", "n2")
assert until(lambda: cm("cluster", "abandon", "n3", "--wait", 10, must=False).returncode == 0, 90)
assert until(leader, 60)
cm("cluster", "add", "--wait", 5, must=False)
assert until(lambda: cm("cluster", "resume", "--wait", 30, must=False).returncode == 0, 90)
dev("cleo", "read", second)
assert until(lambda: "stop dose" in bodies("dan", second), 30)
if CONTROL:
    shutil.rmtree(DIR / "n3/data")
start("n3")
assert until(lambda: "n3" not in cm("cluster", "status", must=False).text.split("SHARD")[0].splitlines()[0], 60) and settled()
say("set aside:", sorted(str(p.relative_to(DIR)) for p in DIR.glob("n*/data/shard*.damaged")))
got = dev("eve", "read", second, "--json", "--wait", 15, must=False)
shown = [row["body"] for row in got.rows if row.get("kind") == "message"]
say("Eve's read exits with", got.returncode, got.stderr.strip())
dev("cleo", "read", second, must=False)
say("once Cleo has been online again:", bodies("eve", second, "--from", 0))
verdict("stop dose" in shown, "the message that was handed back, and that Dan has read", shown)
