"""A laboratory corrects which test it did, and sends only one of its two lines again. CONTROL=1 sends both."""
import socket
from harness import *

up(users=("ada", "lab"))
ward = new_ward("ada", "lab")
listener = spawn(CM, "hl7", "--json", "--port", PORT + 90, "--to", ward, "--home", W / "lab", stdout=subprocess.PIPE, text=True)
assert any("listening" in line for line in listener.stdout)


def report(minute, status, test, *lines):
    segments = [f"MSH|^~\\&|LIS|LAB|||2027010809{minute}||ORU^R01|{minute}|P|2.5.1", "PID|1||H123||Okafor^Ada",
                f"OBR|1||A1|{test}" + "|" * 21 + status, *(f"OBX|1|ST|{it}||||||{status}" for it in lines)]
    with socket.create_connection(("127.0.0.1", PORT + 90)) as link:
        link.sendall(b"\x0b" + "\r".join(segments).encode() + b"\r\x1c\r")
        answer = link.recv(65536)
    assert b"MSA|AA" in answer, answer


report(10, "F", "Left hip", "View||Lateral", "Impression||Fracture")
report(20, "C", "Right hip", "View||Lateral", *["Impression||Fracture"] * CONTROL)
standing = [row["body"] for row in dev("ada", "read", ward, "--json", "--from", 0).rows
            if row.get("body") and row["corrected_by"] is None]
left = [it for it in standing if "Left hip" in it]
assert left and any("Right hip" in it for it in standing), standing
verdict(all("Fracture\n  This may have been replaced" in it for it in left), "the left hip's fracture to be in doubt", left)
