"""Ben takes a role after the backup, and callers' devices learn that. Every server is restored, and the role is listed again. Cleo takes it.
CONTROL=1: Ben takes it before the backup."""
from harness import *

ROLE = "Cardiology on call"
up(users=("ada", "ben", "cleo"))
cm("authority", "role", ROLE, "--people", "ben,cleo")
def take():
    dev("ben", "oncall", ROLE, "--take")
    dev("ada", "send", ROLE, "first call")
    return time.time()
if CONTROL:
    taken = take()
backup(*NODES)
shutil.copytree(DIR / "authority/data", W / "backup-authority")
if not CONTROL:
    taken = take()
kill("w1", "authority")
lose_and_resume("w1", "authority")
cm("authority", "role", ROLE, "--people", "ben,cleo")
until(lambda: time.time() > taken + 62, 70)  # Taking a role within a minute of another is questioned.
say("cleo takes:", dev("cleo", "oncall", ROLE, "--take").text)
say("ada sends:", dev("ada", "send", ROLE, "arrest in bed 4", "--urgent").text)
holders = {user: dev(user, "oncall", "--json").rows[0]["holder"] for user in ("ada", "ben", "cleo")}
verdict(set(holders.values()) == {"cleo"}, "everyone to be told that Cleo holds the role", holders)
