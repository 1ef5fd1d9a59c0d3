"""The record: one JSON line for each run of a command. Times are seconds since 1970."""

import json
import os
import subprocess
import sys
import threading
import time
import uuid
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import IO, Any

Json = dict[str, Any]

SAVED, ERROR, REFUSED, PENDING, ALARM = 0, 1, 3, 4, 5
PATIENCE = ("--wait", "180")
MARKER = "blackbox-plaintext"


@dataclass
class Call:
    device: str  # Its user's name, a dash, and a role.
    args: list[str]
    began: float
    ended: float = 0
    status: int = 0
    killed: bool = False
    typed: list[tuple[float, str]] = field(default_factory=list)
    printed: list[tuple[float, Json]] = field(default_factory=list)
    errors: str = ""

    @property
    def user(self) -> str:
        return self.device.split("-")[0]


def fresh_text() -> str:
    return f"{MARKER} µg {uuid.uuid4().hex}"


def load(record: Path) -> list[Call]:
    calls = [Call(**json.loads(line)) for line in record.read_text().splitlines()]
    return sorted(calls, key=lambda call: call.began)


class Recorder:
    def __init__(self, launcher: str, out: Path) -> None:
        self.launcher = launcher
        self.out = out
        self.phrase = ""
        self._lock = threading.Lock()

    def run(self, device: str, *args: str, kill_after: float | None = None) -> Call:
        return Running(self, device, *args).finish(kill_after)

    def must(self, device: str, *args: str) -> Call:
        call = self.run(device, *args)
        if call.status:
            sys.exit(f"'{' '.join(args)}' exited with {call.status}: {call.errors}")
        return call

    def write(self, call: Call) -> None:
        with self._lock, open(self.out / "calls.jsonl", "a") as record:
            print(json.dumps(asdict(call)), file=record)


class Running:
    def __init__(self, recorder: Recorder, device: str, *args: str) -> None:
        self.call = Call(device, list(args), time.time())
        self._recorder = recorder
        home = [] if "--shared" in args else ["--home", str(recorder.out / device)]
        self._process = subprocess.Popen(
            [recorder.launcher, *args, "--json", *home],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | {"CHAINMAIL_PHRASE": recorder.phrase},
        )
        self._readers = [
            threading.Thread(target=self._read_output, args=[self._process.stdout]),
            threading.Thread(target=self._read_errors, args=[self._process.stderr]),
        ]
        for reader in self._readers:
            reader.start()

    def type(self, line: str) -> None:
        self.call.typed.append((time.time(), line))
        print(line, file=self._process.stdin, flush=True)

    def finish(self, kill_after: float | None = None) -> Call:
        assert self._process.stdin
        self._process.stdin.close()
        try:
            self._process.wait(kill_after)
        except subprocess.TimeoutExpired:
            self.call.killed = True
            self._process.kill()
        self.call.status = self._process.wait()
        self.call.ended = time.time()
        for reader in self._readers:
            reader.join()
        self._recorder.write(self.call)
        return self.call

    def _read_output(self, output: IO[str]) -> None:
        for line in output:
            if line.endswith("\n"):  # A kill can cut the last line short.
                self.call.printed.append((time.time(), json.loads(line)))

    def _read_errors(self, errors: IO[str]) -> None:
        self.call.errors = errors.read()
