#!/usr/bin/env python3
"""One shard and its gateways in steps of a millisecond, under four rules for flow control.

A model, not a benchmark. The leader has one processor for sends and syncs, a commit is a pure
delay, and every saved message costs each gateway one unit of its own capacity. Nobody repeats.
"""

import random
from collections import deque
from dataclasses import dataclass, field

GATEWAYS = 18
CALM_MS, LOAD_MS, END_MS = 1000, 6000, 16_000
BEHIND_MS = 40  # A gateway whose oldest push has waited this long forwards nothing.


@dataclass(frozen=True)
class Rule:
    name: str
    budget: int  # shared equally
    back_when_taken: bool  # or else only once the gateway has written the pushes


@dataclass(frozen=True)
class Case:
    name: str
    sends: float  # a millisecond, as are the capacities
    leader: float = 20
    gateway: float = 30
    slow_gateway: float | None = None
    link_ms: int = 2
    commit_ms: int = 10
    syncs: int = 0
    flood: float = 0
    election_ms: int = 0


@dataclass
class Request:
    gateway: int
    kind: str  # "send", "flood" or "sync"
    born: int
    left: int = 0


@dataclass
class Gateway:
    capacity: float
    sends: deque[Request] = field(default_factory=deque)
    floods: deque[Request] = field(default_factory=deque)
    syncs: deque[Request] = field(default_factory=deque)
    pushes: deque[tuple[int, Request]] = field(default_factory=deque)
    spent: int = 0
    effort: float = 0


class Run:
    def __init__(self, rule: Rule, case: Case) -> None:
        self.rule, self.case, self.rng = rule, case, random.Random(1)
        self.gateways = [Gateway(case.gateway) for _ in range(GATEWAYS)]
        self.gateways[0].capacity = case.slow_gateway or case.gateway
        self.to_leader: deque[tuple[int, Request]] = deque()
        self.credits: deque[tuple[int, Request]] = deque()
        self.saved: deque[tuple[int, Request]] = deque()
        self.at_leader: dict[bool, deque[Request]] = {True: deque(), False: deque()}
        self.effort = 0.0
        self.totals: list[int] = []
        self.under_way: list[int] = []
        self.synced_at = 0
        for now in range(END_MS):
            self.arrive(now)
            self.forward(now)
            self.lead(now)
            self.deliver(now)

    def count(self, rate: float) -> int:
        return int(rate) + (self.rng.random() < rate % 1)

    def arrive(self, now: int) -> None:
        case = self.case
        loaded = CALM_MS <= now < LOAD_MS
        for _ in range(self.count(case.sends if loaded else 0)):
            number = self.rng.randrange(1 if case.slow_gateway else 0, GATEWAYS)
            self.gateways[number].sends.append(Request(number, "send", now))
        for _ in range(self.count(case.flood if loaded else 0)):
            self.gateways[1].floods.append(Request(1, "flood", now))
        for number in range(case.syncs if now == CALM_MS else 0):
            self.gateways[number % GATEWAYS].syncs.append(Request(number % GATEWAYS, "sync", now))

    def forward(self, now: int) -> None:
        if 2 * CALM_MS <= now < 2 * CALM_MS + self.case.election_ms:
            return
        share = self.rule.budget // GATEWAYS
        for gateway in self.gateways:
            behind = bool(gateway.pushes) and now - gateway.pushes[0][0] > BEHIND_MS
            if behind and self.rule.back_when_taken:
                continue
            # Senders take turns, so a flood is last among sends. Syncs leave room for those.
            for queue, most in (gateway.sends, share), (gateway.floods, share), (gateway.syncs, share // 2):
                while queue and gateway.spent < most:
                    request = queue.popleft()
                    request.left = now
                    gateway.spent += 1
                    self.to_leader.append((now + self.case.link_ms, request))

    def lead(self, now: int) -> None:
        while self.to_leader and self.to_leader[0][0] <= now:
            request = self.to_leader.popleft()[1]
            self.at_leader[request.kind == "sync"].append(request)
        self.effort = self.effort % 1 + self.case.leader
        while self.effort >= 1 and (queue := self.at_leader[False] or self.at_leader[True]):
            self.effort -= 1
            request = queue.popleft()
            if self.rule.back_when_taken:
                self.credits.append((now + self.case.link_ms, request))
            self.saved.append((now + self.case.commit_ms + self.case.link_ms, request))

    def deliver(self, now: int) -> None:
        while self.credits and self.credits[0][0] <= now:
            self.gateways[self.credits.popleft()[1].gateway].spent -= 1
        while self.saved and self.saved[0][0] <= now:
            request = self.saved.popleft()[1]
            for gateway in [self.gateways[request.gateway]] if request.kind == "sync" else self.gateways:
                gateway.pushes.append((now, request))
        for number, gateway in enumerate(self.gateways):
            gateway.effort = gateway.effort % 1 + gateway.capacity
            while gateway.effort >= 1 and gateway.pushes:
                gateway.effort -= 1
                request = gateway.pushes.popleft()[1]
                if request.gateway == number:
                    gateway.spent -= not self.rule.back_when_taken
                    self.finish(request, now)

    def finish(self, request: Request, now: int) -> None:
        if request.kind == "send":
            self.totals.append(now - request.born)
            self.under_way.append(now - request.left)
        elif request.kind == "sync":
            self.synced_at = now - request.born

    def summary(self) -> str:
        if any(gateway.sends for gateway in self.gateways):
            return f"never / {p99(self.under_way)}"
        synced = f", syncs {self.synced_at}" if self.synced_at else ""
        return f"{p99(self.totals)} / {p99(self.under_way)}{synced}"


def p99(samples: list[int]) -> int:
    return sorted(samples)[len(samples) * 99 // 100]


RULES = [
    Rule("No limit", 10**9, False),
    Rule("512, back when written", 512, False),
    Rule("4,096, back when written", 4096, False),
    Rule("1,024, back when taken", 1024, True),
]
CASES = [
    Case("Calm", 10),
    Case("Sites 30 ms apart", 10, link_ms=15, commit_ms=35),
    Case("Commits take 250 ms", 10, commit_ms=250),
    Case("An election of 300 ms", 10, election_ms=300),
    Case("Twice what the leader can do", 40),
    Case("The same, on a small machine", 3.2, leader=1.6),
    Case("Twice what the gateways can do", 16, gateway=8),
    Case("One gateway is slow", 10, slow_gateway=3),
    Case("A flood through one gateway", 10, flood=30),
    Case("50,000 full syncs", 10, syncs=50_000),
]

if __name__ == "__main__":
    print("The p99 of sends in ms: in all / once they have left their gateway\n")
    print("| |", " | ".join(rule.name for rule in RULES), "|")
    print("|---" * (len(RULES) + 1) + "|")
    for each in CASES:
        print("|", each.name, "|", " | ".join(Run(rule, each).summary() for rule in RULES), "|")
