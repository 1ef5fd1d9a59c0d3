"""An HL7 listener, and the laboratory that sends to it."""
import socket

import harness
from harness import *


def listen(ward):
    listener = spawn(harness.CM, "hl7", "--json", "--port", PORT + 90, "--to", ward, "--home", W / "lab", stdout=subprocess.PIPE, text=True)
    assert any("listening" in line for line in listener.stdout)
    return listener


def report(stamp, status, *results):
    """Each result is the fields of an OBX from the second on."""
    segments = [f"MSH|^~\\&|LIS|LAB|||{stamp}||ORU^R01|{stamp}|P|2.5.1", "PID|1||H123||Okafor^Ada",
                "OBR|1||A1|UE" + "|" * 18 + f"{stamp}|||{status}", *(f"OBX|1|{it}" for it in results)]
    with socket.create_connection(("127.0.0.1", PORT + 90)) as link:
        link.sendall(b"\x0b" + "\r".join(segments).encode() + b"\r\x1c\r")
        answer = link.recv(65536)
    assert b"MSA|AA" in answer, answer


def standing(ward):
    return "\n\n".join(row["body"] for row in dev("ada", "read", ward, "--json", "--from", 0).rows
                       if row.get("body") and row["corrected_by"] is None)


def posted_before_the_upgrade(*arguments):
    """Release 0.5.0 posts that report to a new ward, and then this one listens."""
    build = subprocess.run([Path(__file__).resolve().parents[2] / "upgrade/previous-release", "0.5.0"], stdout=subprocess.PIPE, text=True)
    if build.returncode == 3:
        verdict(True, "release 0.5.0 in the history", "none, so nothing was tried", at_times=True)
    build.check_returncode()
    harness.CM = build.stdout.strip()
    up("--nodes", 1, users=("ada", "lab"))
    ward = new_ward("ada", "lab")
    listener = listen(ward)
    report(*arguments)
    listener.terminate()
    listener.wait()
    harness.CM = CM
    listen(ward)
    return ward
