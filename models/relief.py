#!/usr/bin/env python3
"""Gateways that run short of processor time, under several rules for moving their devices.

A model, not a benchmark. A gateway is a queue of work that its host serves at a rate which varies.
Each device brings work, more in a burst, and so does each move. The judge learns of delays as it
really does: by a third of the last 24 probes, and late. Devices move in groups, which have a home
and one spare.
"""

import math
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median_low

TICK_S, TICKS, COUNTED_FROM = 0.1, 900, 200
GROUPS_A_GATEWAY = 200
MOVE_COSTS_S = 0.5  # Of the device's usual work: an estimated 100 µs, against 200 µs a second.
LONGEST_QUEUE_MS = 3000
ALL_AT_MS = 100  # The excess at which a gateway's devices leave at the rate of all in a second.


def excess(delay_ms: float, others_ms: float) -> float:
    return delay_ms - 4 * others_ms - 15


@dataclass(frozen=True)
class Rule:
    name: str
    beside_next: bool = False  # Judged against the next slowest, and not the median.
    most_share: Callable[[int], float] | None = None  # In a second, by how many are slow. None: all at once.
    record_s: float = 0  # For how long a receiver's delays count against it.
    beside_source: bool = False  # A receiver need only be much quicker than the slow one, and not at ease.


@dataclass(frozen=True)
class Case:
    name: str
    use: float  # The share of a sound gateway's time that its own devices need.
    stolen: tuple[float, ...] = ()  # From the first few gateways, from the 20th second on.
    pause_ms: float = 0  # What the first gateway adds, whatever its load.
    gateways: int = 18


@dataclass
class Group:
    home: int
    serving: int
    spare: int
    failures: int = 0
    returns_at: int = 0


@dataclass
class Gateway:
    groups: int = GROUPS_A_GATEWAY
    queue_ms: float = 0
    mood: float = 0
    lasting_ms: float = 0
    probes: deque[float] = field(default_factory=lambda: deque([0.0] * 24, 24))
    reported: deque[float] = field(default_factory=lambda: deque([0.0] * 5, 5))


class Run:
    def __init__(self, rule: Rule, case: Case, seed: int) -> None:
        self.rule, self.case = rule, case
        self.hosts, self.rng = random.Random(seed), random.Random(-seed)
        self.gateways = [Gateway() for _ in range(case.gateways)]
        self.groups = [
            Group(home, home, (home + 1 + i % (case.gateways - 1)) % case.gateways)
            for home in range(case.gateways)
            for i in range(GROUPS_A_GATEWAY)
        ]
        self.waits: list[tuple[float, int]] = []
        self.moves = 0
        for tick in range(TICKS):
            self.work(tick)
            self.judge(tick)

    def work(self, tick: int) -> None:
        case, troubled = self.case, tick >= COUNTED_FROM
        burst = 1.3 if tick % 200 >= 180 else 1
        for number, gateway in enumerate(self.gateways):
            gateway.mood = 0.97 * gateway.mood + self.hosts.gauss(0, 0.015)
            stolen = case.stolen[number] if troubled and number < len(case.stolen) else 0.05
            speed = 1 - min(0.9, max(0, stolen + gateway.mood))
            use = burst * case.use * gateway.groups / GROUPS_A_GATEWAY / speed
            gateway.queue_ms = min(LONGEST_QUEUE_MS, max(0, gateway.queue_ms + (use - 1) * TICK_S * 1000))
            delay = gateway.queue_ms + 1.5 / (1 - min(use, 0.95)) + (case.pause_ms if troubled and number == 0 else 0)
            gateway.probes.append(delay)
            gateway.reported.append(sorted(gateway.probes)[16])
            if self.rule.record_s:
                gateway.lasting_ms += (min(500, gateway.reported[0]) - gateway.lasting_ms) * TICK_S / self.rule.record_s
            if troubled:
                self.waits.append((delay, gateway.groups))

    def judge(self, tick: int) -> None:
        rule = self.rule
        delays = [gateway.reported[0] for gateway in self.gateways]
        records = [max(delay, gateway.lasting_ms) for delay, gateway in zip(delays, self.gateways)]
        usual = sorted(delays)[-2] if rule.beside_next else median_low(delays)
        slow = sum(excess(delay, usual) > 0 for delay in delays)
        for group in self.groups if slow or self.moves else ():
            over = excess(delays[group.serving], usual)
            if rule.beside_source:
                room = excess(max(delays[group.serving], 4 * usual + 16), records[group.spare]) > 0
            else:
                room = records[group.spare] <= max(15, usual)
            if over > 0:
                share = min(over / ALL_AT_MS, rule.most_share(slow)) if rule.most_share else math.inf
                if room and self.rng.random() < share * TICK_S:
                    self.move(group)
                    group.returns_at = tick + (100 << min(group.failures, 3)) + self.rng.randrange(160)
                    group.failures += 1
            elif group.spare == group.home and tick >= group.returns_at:
                if room:
                    self.move(group)
                else:
                    group.returns_at = tick + 20 + self.rng.randrange(160)

    def move(self, group: Group) -> None:
        self.gateways[group.serving].groups -= 1
        group.serving, group.spare = group.spare, group.serving
        target = self.gateways[group.serving]
        target.groups += 1
        target.queue_ms += MOVE_COSTS_S * 1000 * self.case.use / GROUPS_A_GATEWAY
        self.moves += 1

    def p99(self) -> float:
        left = sum(groups for _, groups in self.waits) / 100
        for delay, groups in sorted(self.waits, reverse=True):
            left -= groups
            if left <= 0:
                return delay
        return 0


RULES = [
    Rule("Nobody moves", most_share=lambda _: 0),
    Rule("Against the next slowest, at once", beside_next=True),
    Rule("Against the median, at once"),
    Rule("By the excess", most_share=lambda _: 2),
    Rule("5% a second at most", most_share=lambda _: 0.05),
    Rule("20% at most", most_share=lambda _: 0.2),
    Rule("That, with a record of 15 s", most_share=lambda _: 0.2, record_s=15),
    Rule("**That, and faster if few are slow**", most_share=lambda slow: max(0.2, 2 / slow**2), record_s=15),
    Rule("That, to any much quicker gateway", most_share=lambda slow: max(0.2, 2 / slow**2), record_s=15, beside_source=True),
]

CASES = [
    Case("Calm", 0.55),
    Case("Five starved", 0.55, (0.5, 0.45, 0.4, 0.35, 0.3)),
    Case("Five starved, little room", 0.68, (0.5, 0.45, 0.4, 0.35, 0.3)),
    Case("All nearly full", 0.8),
    Case("All overloaded", 0.95),
    Case("One pauses", 0.55, pause_ms=200),
    Case("One of three pauses", 0.4, pause_ms=200, gateways=3),
    Case("One of three starved", 0.55, (0.5,), gateways=3),
]


def summary(rule: Rule, case: Case) -> str:
    runs = [Run(rule, case, seed) for seed in (1, 2, 3)]
    moved = sum(run.moves / len(run.groups) for run in runs) / len(runs)
    return f"{sum(run.p99() for run in runs) / len(runs):.0f} / {moved:.0%}"


if __name__ == "__main__":
    print("The p99 of the wait at a gateway in ms / moves for each device, in 70 s. Means of three seeds\n")
    print("| |", " | ".join(case.name for case in CASES), "|")
    print("|---" * (len(CASES) + 1) + "|")
    for each in RULES:
        print("|", each.name, "|", " | ".join(summary(each, case) for case in CASES), "|")
