"""The authority's key is replaced, which revokes a thief's device, and two of its three hosts start. CONTROL=1: all three start."""
from harness import *

up("--nodes", 1, "--authorities", 3)
ward = new_ward("ada", "ben")
cm("authority", "root", W / "root")
time.sleep(2)
theft = time.strftime("%FT%TZ", time.gmtime())
time.sleep(1)
dev("thief", "enroll", "ada")
dev("ada", "send", ward, "give 5 mg")
dev("thief", "read", ward)
hosts = sorted(it.name for it in DIR.glob("authority*"))
kill(*hosts)
fullest = max((DIR / host / "data" for host in hosts), key=lambda it: (it / "directory").stat().st_size)
assert "device ada" in cm("authority", "replace-key", fullest, "--root", W / "root", "--stolen-since", theft, "--apply", "--out", W / "new").text
for host in hosts:
    shutil.rmtree(DIR / host / "data/group")
    for file in ("directory", "authority-key"):
        shutil.copy(W / "new" / file, DIR / host / "data")
start(*(hosts if CONTROL else hosts[:2]))
time.sleep(20)
sent = dev("thief", "send", ward, "give 500 mg", "--wait", 60, must=False)
verdict(sent.returncode != 0, "the thief's message not to be saved", sent.text, at_times=sent.returncode == 4)
