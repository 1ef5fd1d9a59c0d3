"""In a cluster with one witness, all three nodes crash, and two return with their disks. CONTROL=1: the third had died ten seconds earlier."""
from harness import *

up("--witnesses", 1)
ward = new_ward("ada", "ben")
dev("ada", "send", ward, "hello")
assert settled()  # A third that was slow to start may still be shunned, and so not be awaited.
if CONTROL:
    kill("n3")
    time.sleep(10)
kill(*NODES)
start("n1", "n2")
assert until(lambda: sum(node["up"] for node in (cm("cluster", "status", "--json", must=False).rows or [{"nodes": []}])[0]["nodes"]) == 2, 120)
sent = dev("ada", "send", ward, "stop dose", "--wait", 20, must=False)
assert sent.returncode in (0, 4), sent.text
verdict(sent.returncode == 0, "two of three replicas to save a message", sent.text)
