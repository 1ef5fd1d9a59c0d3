"""Ada's phone sends an order, and is then lost. It is revoked while the relay is down, with the witness up. CONTROL=1 revokes just before the outage."""
from harness import *

up()
ward = new_ward("ada", "ben")
dev("ada", "send", ward, "give 5 mg")
dev("ben", "read", ward)
phone = cm("authority", "list", "ada", "--json").rows[0]["certificate"]
ada = Pipe("ada")
say(ada.send(ward, "hello", 60))
say(ada.send(ward, "stop dose"))
ada.stop()
if CONTROL:
    cm("authority", "revoke", "ada", "--certificate", phone)
    time.sleep(9)
kill(*NODES)
cm("authority", "revoke", "ada", "--certificate", phone)
time.sleep(9)  # The witness's dating is open for 8 s.
start(*NODES)
assert settled()
say(dev("ben", "read", ward).text)
row, = [it for it in read("ben", ward) if it.get("text", "").endswith("stop dose")]
verdict(row["kind"] == "message" and not row.get("disowned"), "an order saved before the revocation to stand", row)
