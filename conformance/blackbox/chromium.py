"""One Chromium with one tab, driven over its debugging pipe, so that no package is needed."""

import json
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from .calls import Json

START_SECONDS = 60
FLAGS = ["--headless", "--remote-debugging-pipe", "--no-first-run", "--disable-quic",
         "--disable-background-networking", "--disable-component-update"]  # fmt: skip


class Chromium:
    def __init__(self, command: str, profile: Path, address: str) -> None:
        flags = [*FLAGS, f"--user-data-dir={profile}", *(["--no-sandbox"] * (os.geteuid() == 0))]
        pipes = "3<&0 4>&1 </dev/null >/dev/null 2>&1"  # It reads descriptor 3, and writes 4.
        self._process = subprocess.Popen(
            ["sh", "-c", f"exec {command} {shlex.join(flags)} {pipes}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        self._unread = b""
        self._last_id = 0
        self._session: Json = {}
        tab = self._ask("Target.createTarget", url="about:blank")
        self._session = self._ask("Target.attachToTarget", flatten=True, **tab)
        self._ask("Page.navigate", url=address)

    def evaluate(self, script: str) -> Any:
        answer = self._ask(
            "Runtime.evaluate", expression=script, awaitPromise=True, returnByValue=True
        )
        if "exceptionDetails" in answer:
            raise RuntimeError(answer["exceptionDetails"])
        return answer["result"].get("value")

    def wait_for(self, selector: str) -> None:
        deadline = time.time() + START_SECONDS
        while not self.evaluate(f"!!document.querySelector({json.dumps(selector)})"):
            if time.time() > deadline:
                raise TimeoutError(f"no {selector} in: {self.evaluate('document.body.innerText')}")
            time.sleep(0.1)

    def kill(self) -> None:
        os.killpg(self._process.pid, signal.SIGKILL)
        self._process.communicate()

    def _ask(self, method: str, **params: object) -> Json:
        assert self._process.stdin and self._process.stdout
        self._last_id += 1
        request = {"id": self._last_id, "method": method, "params": params, **self._session}
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        self._process.stdin.flush()
        while True:
            while b"\0" not in self._unread:
                more = os.read(self._process.stdout.fileno(), 1 << 16)
                if not more:
                    raise EOFError("Chromium has stopped")
                self._unread += more
            line, self._unread = self._unread.split(b"\0", 1)
            answer = json.loads(line)
            if answer.get("id") == self._last_id:
                if "error" in answer:
                    raise RuntimeError(answer["error"])
                result: Json = answer["result"]
                return result
