"""A role is first listed after the backup. Every server is restored, and the operator lists the role again, as the manual says, with today's people.
CONTROL=1 lists it before the backup."""
from harness import *

ROLE = "Cardiology on call"
up(users=("ada", "ben", "cleo"))
if CONTROL:
    cm("authority", "role", ROLE, "--people", "ben")
backup(*NODES)
shutil.copytree(DIR / "authority/data", W / "backup-authority")
cm("authority", "role", ROLE, "--people", "ben")
dev("ben", "oncall", ROLE, "--take")
say(dev("ada", "send", ROLE, "first call").text)
kill("w1", "authority")
lose_and_resume("w1", "authority")
say(cm("authority", "role", ROLE, "--people", "cleo").text)
say("cleo takes:", dev("cleo", "oncall", ROLE, "--take", must=False).text)
say("ada is told:", dev("ada", "oncall", must=False).text)
sent = dev("ada", "send", ROLE, "arrest in bed 4", "--urgent", "--wait", 40, must=False)
say("ada sends:", sent.returncode, sent.text)
online("ada")
reads = lambda user: "arrest in bed 4" in dev(user, "read", ROLE, "--wait", 5, must=False).stdout
until(lambda: reads("cleo"), 25)
got = {user: reads(user) for user in ("ben", "cleo")}
verdict(got == {"ben": False, "cleo": True}, "the call to reach Cleo, who holds the role, and not Ben, who is off the rota", f"send exits {sent.returncode}; reads {got}")
