"""A laboratory corrects an organism, and does not send its sensitivities again. They have a number of their own, and no OBR-29.
CONTROL=1: OBR-29 names the culture."""
import socket
from harness import *

up(users=("ada", "lab"))
ward = new_ward("ada", "lab")
listener = spawn(CM, "hl7", "--json", "--port", PORT + 90, "--to", ward, "--home", W / "lab", stdout=subprocess.PIPE, text=True)
assert any("listening" in line for line in listener.stdout)


def report(minute, status, organism, with_sensitivities):
    segments = [f"MSH|^~\\&|LIS|LAB|||2027010809{minute}||ORU^R01|{minute}|P|2.5.1", "PID|1||H123||Okafor^Ada",
                "OBR|1||A1|Culture" + "|" * 21 + status, f"OBX|1|ST|ORG|1|{organism}||||||{status}"]
    if with_sensitivities:
        segments += ["OBR|2||S1|Sensitivities" + "|" * 21 + status + "|ORG^1^E. coli" + "|||^A1" * CONTROL,
                     f"OBX|1|ST|Amoxicillin||S||||||{status}"]
    with socket.create_connection(("127.0.0.1", PORT + 90)) as link:
        link.sendall(b"\x0b" + "\r".join(segments).encode() + b"\r\x1c\r")
        answer = link.recv(65536)
    assert b"MSA|AA" in answer, answer


report(10, "F", "E. coli", True)
report(20, "C", "Klebsiella", False)
standing = [row["body"] for row in dev("ada", "read", ward, "--json", "--from", 0).rows
            if row.get("body") and row["corrected_by"] is None]
assert any("Klebsiella" in it for it in standing), standing
unmarked = [it for it in standing if "of E. coli" in it and "may have been replaced" not in it]
verdict(not unmarked, "the sensitivities of E. coli to be struck out or in doubt", unmarked)
