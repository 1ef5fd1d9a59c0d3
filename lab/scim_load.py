#!/usr/bin/env python3
"""Times a provider's first cycle against `chainmail scim` on this machine, and checks what it made.

    scim_load.py PORT TOKEN_FILE STAFF CONNECTIONS

As Entra does, it looks each person up before it creates them. It then fills a group for each ward,
and one with the whole staff.
"""

import http.client
import json
import sys
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import quote

ENTERPRISE = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"
PER_WARD = 60
PER_PATCH = 20


class Provider:
    def __init__(self, port: int, token: str) -> None:
        self.port = port
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/scim+json"}
        self.local = threading.local()

    def ask(self, status: int, method: str, path: str, body: Mapping[str, object] | None = None) -> Any:
        if not hasattr(self.local, "line"):
            self.local.line = http.client.HTTPConnection("127.0.0.1", self.port)
        self.local.line.request(method, f"/scim/v2/{path}", body and json.dumps(body).encode(), self.headers)
        answer = self.local.line.getresponse()
        text = answer.read()
        if answer.status != status:
            raise RuntimeError(f"{method} {path} gave {answer.status}: {text.decode()}")
        return json.loads(text or "{}")

    def staff(self) -> int:
        """On a connection of its own, since the server closes one that is left idle."""
        total = int(self.ask(200, "GET", "Users?count=0")["totalResults"])
        self.local.line.close()
        return total

    def join(self, number: int) -> None:
        if self.ask(200, "GET", "Users?filter=" + quote(f'userName eq "{login(number)}"'))["totalResults"]:
            raise RuntimeError(f"{login(number)} is there already")
        user = {
            "userName": login(number),
            "externalId": f"{number:032x}",
            "name": {"givenName": "Sam", "familyName": f"Number {number}"},
            "emails": [{"type": "work", "primary": True, "value": login(number)}],
            "title": "Staff nurse",
            "active": True,
            ENTERPRISE: {"employeeNumber": f"E{number + 1}", "department": f"Unit {number // PER_WARD}"},
        }
        self.ask(201, "POST", "Users", user)

    def fill(self, name: str, numbers: range) -> None:
        group = "Groups/" + self.ask(201, "POST", "Groups", {"displayName": name})["id"]
        for start in range(0, len(numbers), PER_PATCH):
            members = [{"value": login(it)} for it in numbers[start : start + PER_PATCH]]
            self.ask(204, "PATCH", group, {"Operations": [{"op": "Add", "path": "members", "value": members}]})
        if {it["value"] for it in self.ask(200, "GET", group)["members"]} != set(map(login, numbers)):
            raise RuntimeError(f"{name} has the wrong members")


def login(number: int) -> str:
    return f"staff{number}@larkspur.example"


def timed(what: str, count: int, connections: int, work: Callable[[int], None]) -> None:
    start = time.monotonic()
    with ThreadPoolExecutor(connections) as pool:
        list(pool.map(work, range(count)))
    print(f"{what}: {count} in {time.monotonic() - start:.1f} s", flush=True)


def main(port: str, token_file: str, staff: str, connections: str) -> None:
    provider = Provider(int(port), Path(token_file).read_text().split()[0])
    everyone, at_once = range(int(staff)), int(connections)
    before = provider.staff()
    timed("people", len(everyone), at_once, provider.join)
    if provider.staff() != before + len(everyone):
        raise RuntimeError("some people are missing")
    wards = [everyone[start : start + PER_WARD] for start in everyone[::PER_WARD]]
    timed("wards' groups", len(wards), at_once, lambda it: provider.fill(f"Unit {it}", wards[it]))
    timed("groups of the whole staff", 1, 1, lambda _: provider.fill("All staff", everyone))


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
