"""Ada's phone is stolen and revoked after the backup, and Ben's device learns that. Every server is restored. The phone writes before Ben's device has
handed the revocation back. CONTROL=1: Ben's device hands it back first."""
from harness import *

up()
ward = new_ward("ada", "ben")
dev("ada", "send", ward, "give 5 mg")
dev("ben", "read", ward)
backup(*NODES)
shutil.copytree(DIR / "authority/data", W / "backup-authority")
phone = cm("authority", "list", "ada", "--json").rows[0]["certificate"]
cm("authority", "revoke", "ada", "--certificate", phone)
dev("ben", "send", ward, "her phone is stolen")
kill("w1", "authority")
lose_and_resume("w1", "authority")
revoked = lambda: "Took back revocations" in (DIR / "authority/log").read_text()
if CONTROL:
    online("ben")
    assert until(revoked, 60)
sent = dev("ada", "send", ward, "give 500 mg", "--wait", 30, must=False)
say("the thief sends:", sent.returncode, sent.text)
online("ben")
assert until(revoked, 60)
time.sleep(10)  # The witness's dating is open for 8 s.
say(dev("ben", "read", ward, must=False).text)
rows = [it for it in read("ben", ward) if it.get("body") == "give 500 mg"]
verdict(all(it.get("disowned") for it in rows), "Ben, who knew of the revocation, to be shown the thief's order as disowned or not at all", rows, at_times=True)
