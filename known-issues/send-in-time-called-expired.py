"""Ada's device dies between a send and its receipt, and returns after the expiry. CONTROL=1: it returns before."""
from harness import *

EXPIRY = 30
up("--nodes", 1)
ward = new_ward("ada", "ben")
ada = Pipe("ada")
assert ada.send(ward, "hello", wait=90)["outcome"] == "saved"
time.sleep(1)
send_signal(signal.SIGSTOP, "n1")
sent_at = time.time()
ada.ask(op="send", conversation=ward, text="give 5 mg", expiry=EXPIRY)
time.sleep(2)
ada.process.send_signal(signal.SIGSTOP)
send_signal(signal.SIGCONT, "n1")
in_time = until(lambda: "give 5 mg" in bodies("ben", ward), EXPIRY - 10) and time.time() < sent_at + EXPIRY
ada.stop()
time.sleep(0 if CONTROL else max(0, sent_at + EXPIRY + 2 - time.time()))
dev("ada", "read", ward)
marks = [row["despite"] for row in dev("ben", "read", ward, "--from", 0, "--json").rows if row.get("despite")]
# On a busy machine the send may not have left before the device was stopped.
verdict(not (in_time and marks), "no mark on a message that was saved in time", marks, at_times=True)
