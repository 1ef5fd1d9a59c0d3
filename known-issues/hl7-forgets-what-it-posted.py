"""The listener's folder is put back from a copy between a result and its correction. CONTROL=1: it only restarts."""
import socket

from harness import *


def deliver(number: int, value: str, status: str) -> None:
    listener = spawn(CM, "hl7", "--home", W / "lab", "--port", PORT + 90, "--to", ward, "--wait", 120)
    report = (f"MSH|^~\\&|LIS|LARK|||20270108090{number}||ORU^R01|{number}|P|2.5.1\rPID|1||H1||Okafor^Ada\r"
              f"OBR|1||A1|UE\rOBX|1|NM|K||{value}||||||{status}\r")

    def is_accepted() -> bool:
        try:
            with socket.create_connection(("127.0.0.1", PORT + 90)) as link:
                link.sendall(f"\x0b{report}\x1c\r".encode())
                return b"MSA|AA" in link.recv(4096)
        except ConnectionError:
            return False

    assert until(is_accepted, 240)
    listener.kill()
    listener.wait()


up(users=("ada", "lab"))
ward = new_ward("ada", "lab")
dev("lab", "read", ward)
shutil.copytree(W / "lab", W / "copy")
deliver(1, "6.9", "F")
if not CONTROL:
    shutil.rmtree(W / "lab")
    (W / "copy").rename(W / "lab")
deliver(2, "4.1", "C")
rows = dev("ada", "read", ward, "--json").rows
standing = [row["body"] for row in rows if row.get("body") and row["corrected_by"] is None]
assert any("K: 4.1" in it for it in standing), standing
verdict(not any("K: 6.9" in it for it in standing), "the wrong value to be struck out", standing)
