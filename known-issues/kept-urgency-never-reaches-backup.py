"""Ada writes to a role, and corrects it to be urgent. On her other device, which has no signal, she corrects it again. That version
stands and is urgent. Unanswered, it must go on to the backup. CONTROL=1: the other device has signal."""
from harness import *

PATIENCE = 40
up(users=("ada", "ben", "cleo"))
dev("phone", "enroll", "ada")
cm("authority", "role", "Cardio", "--people", "ben,cleo", "--patience", PATIENCE)
dev("ben", "oncall", "Cardio", "--take", "--backup", "cleo")
call = dev("ada", "send", "Cardio", "Bed 1 K 5.4", "--json").rows[0]
role = call["conversation"]
assert bodies("phone", role) == ["Bed 1 K 5.4"]
online("cleo")
due = time.time() + PATIENCE
dev("ada", "send", role, "Bed 1 K 6.4", "--correct", call["index"], "--urgent")
if not CONTROL:
    send_signal(signal.SIGSTOP, *NODES)
say(dev("phone", "send", role, "Bed 1 K 7.4", "--correct", call["index"], "--wait", 3, must=False).stdout)
send_signal(signal.SIGCONT, *NODES)
dev("phone", "outbox", role, "--wait", 60)
assert time.time() < due, "too slow a machine"
standing = lambda: next(m for m in read("ben", role) if m["body"] == "Bed 1 K 7.4")
assert standing()["urgent"] and standing()["corrected_by"] is None
until(lambda: standing().get("escalated"), PATIENCE + 30)
say(dev("ben", "read", role).text)
verdict(standing().get("escalated"), "it goes on to cleo", f"owed by {standing()['outstanding']}")
