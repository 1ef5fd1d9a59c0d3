"""Cleo leaves after the backup. Every server is restored. The operator repeats her leaving, as the manual says. She returns and enrols. Then Ben's phone,
which has been off since before the restore, connects. CONTROL=1: Ben's phone was off since before she left."""
from harness import *

up(users=("ada", "ben", "cleo"))
backup(*NODES)
shutil.copytree(DIR / "authority/data", W / "backup-authority")
cm("authority", "revoke", "cleo", "--leaver")
if not CONTROL:
    dev("ben", "new", "Notes")
kill("w1", "authority")
lose_and_resume("w1", "authority")
cm("authority", "revoke", "cleo", "--leaver")
dev("cleo2", "enroll", "--invitation", cm("authority", "invite", "cleo", "--returning").stdout.strip())
ward = new_ward("cleo2", "ada")
dev("cleo2", "send", ward, "I am back")
online("ben")
state = lambda: [it["state"] for it in cm("authority", "list", "--json").rows if it["user"] == "cleo"][0]
until(lambda: state() == "left", 35)
sent = dev("cleo2", "send", ward, "stop dose", "--wait", 20, must=False)
verdict(sent.returncode == 0, "the returner to stay on the staff", f"state {state()}; her send exits with {sent.returncode}: {sent.text}")
