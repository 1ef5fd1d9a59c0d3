"""Chats through the command line and browsers on a running cluster, while you cause the faults."""

import argparse
import random
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .browser import Browser
from .calls import MARKER, PATIENCE, REFUSED, SAVED, Recorder, Running, fresh_text
from .handover import Handover

LINES_A_SECOND = 10


class Ward:
    """Ada and Ben pipe lines in, Cleo and Eve type by hand, Ben and Dan follow. Dan is removed."""

    def __init__(self, recorder: Recorder, cluster: str) -> None:
        self.recorder = recorder
        self.cluster = cluster
        self.ends = 0.0
        self.browsers: list[Browser] = []
        self.conversations: list[str] = []
        self.suffix = uuid.uuid4().hex[:6]
        self.ada, self.ben, self.cleo, self.dan, self.eve = self.users = [
            name + self.suffix for name in ("ada", "ben", "cleo", "dan", "eve")
        ]
        for user in self.users:
            self.recorder.must(f"{user}-desk", "enroll", user, "--dir", cluster)

    def add_browser(self, chromium: str) -> None:
        user = f"nurse{len(self.browsers)}{self.suffix}"
        invite = ["authority", "invite", user, "--link", "--dir", self.cluster]
        link = subprocess.check_output([self.recorder.launcher, *invite], text=True).strip()
        self.browsers.append(Browser(self.recorder, chromium, user, link))
        self.users.append(user)

    def found(self, shards: int) -> None:
        members = ",".join(self.users[1:])
        by_shard: dict[str, str] = {}
        while len(by_shard) < shards:
            founding = self.recorder.must(f"{self.ada}-desk", "new", MARKER, "--with", members)
            conversation = founding.printed[0][1]["conversation"]
            by_shard.setdefault(conversation[:4], conversation)
        self.conversations = list(by_shard.values())
        for browser in self.browsers:
            for conversation in self.conversations:
                browser.wait_for(conversation)

    def chat(self, seconds: float, handover: Handover) -> None:
        followers = [
            Running(self.recorder, f"{user}-desk", "read", conversation, "--follow", *PATIENCE)
            for user in (self.ben, self.dan)
            for conversation in self.conversations
        ]
        try:
            self.ends = time.time() + seconds
            print("Faults may begin.", flush=True)
            with ThreadPoolExecutor(2 * len(self.conversations) + len(self.browsers) + 4) as pool:
                jobs = [
                    pool.submit(self.feed, user, each)
                    for user in (self.ada, self.ben)
                    for each in self.conversations
                ]
                jobs += [pool.submit(self.type_by_hand, user) for user in (self.cleo, self.eve)]
                jobs += [
                    pool.submit(browser.chat, self.conversations, self.ends)
                    for browser in self.browsers
                ]
                jobs.append(pool.submit(self.remove_dan, seconds / 2))
                jobs.append(pool.submit(handover.work, self.ends))
                for job in jobs:
                    job.result()
                jobs = [pool.submit(self.read_back), pool.submit(handover.read_back)]
                for job in jobs:
                    job.result()
        finally:
            for follower in followers:
                follower.finish(kill_after=0)

    def feed(self, user: str, conversation: str) -> None:
        sending = Running(self.recorder, f"{user}-desk", "send", conversation, "-", *PATIENCE)
        while time.time() < self.ends:
            sending.type(fresh_text())
            time.sleep(random.expovariate(LINES_A_SECOND))
        sending.finish()

    def type_by_hand(self, user: str) -> None:
        """Reads, sends, and retries under one id. Some sends are strict, brief or killed."""
        device = f"{user}-desk"
        while time.time() < self.ends:
            conversation = random.choice(self.conversations)
            self.recorder.run(device, "read", conversation, "--last", "20", "--wait", "2")
            manner = random.choice([(), (), ("--strict",), ("--expiry", "1")])
            send = ("send", conversation, fresh_text(), "--id", uuid.uuid4().hex, *manner)
            kill_after = random.choice([None, random.uniform(0.3, 2)])
            if self.recorder.run(
                device, *send, "--wait", "1", kill_after=kill_after
            ).status not in (SAVED, REFUSED):
                self.recorder.run(device, *send, *PATIENCE)
            if random.random() < 0.3:
                self.recorder.run(device, *send, *PATIENCE)
                self.recorder.run(device, "status", "--wait", "2")

    def remove_dan(self, after: float) -> None:
        time.sleep(after)
        self.recorder.run(f"{self.ada}-desk", "remove", self.conversations[0], self.dan, *PATIENCE)

    def read_back(self) -> None:
        """Every old device reads all, and then a new one, which has only the relay to go by."""
        newcomer = f"{self.ben}-new"
        self.recorder.must(newcomer, "enroll", self.ben, "--dir", self.cluster)
        devices = [f"{user}-desk" for user in (self.ada, self.ben, self.cleo, self.dan, self.eve)]
        for device in [*devices, newcomer]:
            for conversation in self.conversations:
                self.recorder.run(device, "read", conversation, *PATIENCE)
            self.recorder.run(device, "status")
        for browser in self.browsers:
            browser.restart()
            for conversation in self.conversations:
                browser.read(conversation, whole=True)
        for conversation in self.conversations:
            export = self.recorder.out / f"{conversation[:8]}.export"
            self.recorder.must(newcomer, "export", conversation, str(export), "--keys", *PATIENCE)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", help="the chainmail command")
    parser.add_argument("cluster", help="the cluster's folder, or a copy of it")
    parser.add_argument("out", type=Path, help="a new folder, for the devices and calls.jsonl")
    parser.add_argument(
        "--shards", type=int, default=3, help="how many of the cluster's shards to use"
    )
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--browsers", type=int, default=0, help="how many take part")
    parser.add_argument("--chromium", default="chromium", help="its command, with any flags")
    parser.add_argument("--page", help="where a spare key alone signs in at a shared PC")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    ward = Ward(Recorder(options.launcher, options.out), options.cluster)
    for _ in range(options.browsers):
        ward.add_browser(options.chromium)
    ward.found(options.shards)
    ward.chat(options.seconds, Handover(ward.recorder, options.cluster, options.page))
