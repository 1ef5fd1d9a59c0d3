"""`echo GIVE | send ROLE -` waits out a stall to look the role up, while its user sends STOP. CONTROL=1 names the conversation by its id."""
from harness import *

up("--nodes", 1)
cm("authority", "role", "Cardiology", "--people", "ben")
call = dev("ada", "send", "Cardiology", "hello", "--json").rows[0]["conversation"]
send_signal(signal.SIGSTOP, "n1")
first = spawn(CM, "send", call if CONTROL else "Cardiology", "-", "--home", W / "ada", "--wait", 90, stdin=subprocess.PIPE)
first.stdin.write(b"GIVE\n")
first.stdin.close()
time.sleep(4)
assert dev("ada", "send", call, "STOP", "--wait", 1, must=False).returncode == 4
send_signal(signal.SIGCONT, "n1")
assert first.wait(180) == 0
rows = {row.get("body"): row for row in dev("ben", "read", call, "--json", "--from", 0).rows}
give = rows["GIVE"]
verdict(give["index"] < rows["STOP"]["index"] or "overtaken_by" in give, "GIVE to come first, or be marked as written first", give)
