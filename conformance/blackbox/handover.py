"""Two doctors who use what plain chat does not: files, urgency, a role, and a spare key."""

import hashlib
import os
import random
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .calls import MARKER, PATIENCE, SAVED, Call, Recorder

LARGEST_FILE_BYTES = 600_000  # Three chunks.


class Handover:
    """Fay sends urgent files, and Gus opens and acknowledges them. Both keep taking one role."""

    def __init__(self, recorder: Recorder, cluster: str, page: str | None) -> None:
        self.recorder = recorder
        self.cluster = cluster
        self.page = page
        suffix = uuid.uuid4().hex[:6]
        self.fay, self.gus, self.role = (name + suffix for name in ("fay", "gus", "cover"))
        self.desks = [f"{self.fay}-desk", f"{self.gus}-desk"]
        for user, desk in zip((self.fay, self.gus), self.desks):
            recorder.must(desk, "enroll", user, "--dir", cluster)
        rota = ["authority", "role", self.role, "--people", f"{self.fay},{self.gus}"]
        subprocess.check_output([recorder.launcher, *rota, "--dir", cluster])
        founding = recorder.must(self.desks[0], "new", MARKER, "--with", self.gus)
        self.conversation = founding.printed[0][1]["conversation"]
        recorder.phrase = recorder.must(self.desks[0], "spare-key").printed[0][1]["phrase"]

    def work(self, ends: float) -> None:
        with ThreadPoolExecutor() as pool:
            while time.time() < ends:
                self._send_file()
                list(pool.map(self._take_role, self.desks))
                if self.page:
                    text = f"{MARKER} from a shared PC {uuid.uuid4().hex}"
                    send = ("send", self.conversation, text, "--shared", self.page)
                    self.recorder.run(f"{self.fay}-pc", *send, *PATIENCE)

    def read_back(self) -> None:
        """With every other device off, Fay's new one has only the relay and her phrase."""
        newcomer = f"{self.fay}-new"
        self.recorder.must(newcomer, "enroll", self.fay, "--dir", self.cluster)
        self.recorder.must(newcomer, "recover", *PATIENCE)
        for _, message in self.recorder.run(newcomer, "read", self.conversation, *PATIENCE).printed:
            if message["file"]:
                self._open_file(newcomer, message["index"])
        self.recorder.must(newcomer, "oncall", self.role, "--record")

    def _send_file(self) -> None:
        """The message's text ends with its file's digest."""
        scan = os.urandom(random.randint(100, LARGEST_FILE_BYTES))
        path = self.recorder.out / "scan.bin"
        path.write_bytes(scan)
        text = f"{MARKER} {hashlib.sha256(scan).hexdigest()}"
        send = ("send", self.conversation, text, "--urgent", "--file", str(path))
        sent = self.recorder.run(self.desks[0], *send, *PATIENCE)
        if sent.status == SAVED:
            index = sent.printed[0][1]["index"]
            self._open_file(self.desks[1], index)
            answer = ("acknowledge", self.conversation, str(index), *PATIENCE)
            self.recorder.run(self.desks[1], *answer, kill_after=random.uniform(0.3, 3))
            self.recorder.run(self.desks[1], *answer)

    def _open_file(self, device: str, index: int) -> None:
        path = self.recorder.out / "opened.bin"
        path.unlink(missing_ok=True)
        self.recorder.run(device, "save", self.conversation, str(index), str(path), *PATIENCE)
        digest = hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else "none"
        opened = ["opened", self.conversation, str(index), digest]
        self.recorder.write(Call(device, opened, time.time(), time.time()))

    def _take_role(self, device: str) -> None:
        self.recorder.run(device, "oncall", self.role, "--take")
