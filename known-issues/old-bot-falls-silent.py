"""A `pipe` of 0.4.0 starts after the feature level was raised. CONTROL=1: it is not raised."""
import harness
from harness import *

build = subprocess.run([Path(__file__).resolve().parents[1] / "upgrade/previous-release", "0.4.0"], stdout=subprocess.PIPE, text=True)
if build.returncode == 3:
    verdict(True, "release 0.4.0 in the history", "none, so nothing was tried", at_times=True)
build.check_returncode()
OLD = build.stdout.strip()

harness.CM = OLD
up("--nodes", 1, users=("ada", "bot"))
ward = new_ward("ada", "bot")
dev("bot", "read", ward)
cm("down")
harness.CM = CM
cm("up", "--detach", "--no-demo")
assert settled()
if not CONTROL:
    assert until(lambda: cm("cluster", "level", 2, "--shut-out", 2, must=False).returncode == 0, 120)
dev("ada", "send", ward, "stop the heparin")

log = W / "bot.log"
bot = spawn(OLD, "pipe", "--home", W / "bot", text=True, stdin=subprocess.PIPE, stdout=log.open("w"), stderr=subprocess.STDOUT)
print(json.dumps({"op": "follow", "conversation": ward, "from": 1}), file=bot.stdin, flush=True)
right = until(lambda: re.search("stop the heparin|UPDATE CHAINMAIL", log.read_text()), 60)
assert right or bot.poll() is None, log.read_text()
verdict(right, "the message, or word that it must be updated", repr(log.read_text()))
