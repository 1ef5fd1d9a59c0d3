"""A call to a role is open at a restore. Its holder acknowledges it afterwards, in good time. It must not go on to the backup.
CONTROL=1: no restore."""
from harness import *

PATIENCE = 60
up(users=("ada", "ben", "cleo"))
cm("authority", "role", "Cardio", "--people", "ben,cleo", "--patience", PATIENCE)
dev("ben", "oncall", "Cardio", "--take", "--backup", "cleo")
due = time.time() + PATIENCE
call = dev("ada", "send", "Cardio", "Bed 1 K 6.4", "--urgent", "--json").rows[0]
each(lambda user: dev(user, "read", call["conversation"]), ("ben", "cleo"))
if not CONTROL:
    backup(*NODES), lose_and_resume()
dev("ben", "acknowledge", call["conversation"], call["index"], "--wait", 60)
assert "acknowledged by 1 of 1" in dev("cleo", "read", "Cardio").text and time.time() < due, "too slow a machine"
online("cleo")
until(lambda: "went on to the backup" in dev("ada", "read", "Cardio").text, due - time.time() + 20)
say(shown := dev("ada", "read", "Cardio").text)
verdict("went on to the backup" not in shown, "one acknowledgement settles it", [l for l in shown.splitlines() if "K 6.4" in l])
