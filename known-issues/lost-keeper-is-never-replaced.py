"""The first keeper is named after the backup. Every server is restored, and the operator names another. CONTROL=1 names the first before the backup."""
from harness import *

up(users=("ada", "rec", "sue"))
if CONTROL:
    cm("authority", "keeper", "rec")
backup(*NODES)
shutil.copytree(DIR / "authority/data", W / "backup-authority")
cm("authority", "keeper", "rec")
dev("ada", "new", "Ward 1")
kill("w1", "authority")
lose_and_resume("w1", "authority")
before = dev("ada", "new", "Ward 2").stdout.split()[0]
say("the authority's keeper:", cm("authority", "keeper", must=False).text)
say(cm("authority", "keeper", "sue").text)
ward = dev("ada", "new", "Ward 7").stdout.split()[0]
keepers = lambda: [dev("ada", "status", it, "--json", must=False).rows[0].get("keeper") for it in (before, ward)]
until(lambda: keepers() == ["sue", "sue"], 30)
dev("ada", "send", ward, "only for the new keeper")
reads = {user: "only for the new keeper" in bodies(user, ward, "--wait", 8) for user in ("rec", "sue")}
verdict(reads == {"rec": False, "sue": True}, "the new keeper alone to read a ward founded afterwards", f"keepers {keepers()}, reads {reads}")
