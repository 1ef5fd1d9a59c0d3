#!/usr/bin/env python3
"""Rolls the last release to this build under load, and reports each step's worst second.

The devices are the last release's own, in its own benchmark. In the first roll the last release
does the stopping, and in the second this build does. Then the feature level rises, and this
build's devices run the same load. Exits with 1 if anything was lost, doubled or refused.
"""

import argparse
import json
import math
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parent.parent
BUILD = str(ROOT / "chainmail")
WORKLOAD = ROOT / "workloads" / "brief-shift.json"
# The workload's race and joins are over by then, and five calm seconds follow them.
CALM_FROM, ROLL_FROM = 45, 50
# Two run out of open files when their devices dial several nodes at once.
WORKERS = 4


class Step(NamedTuple):
    name: str
    start: float
    end: float


def lengthen(peak_seconds: int, out: Path) -> Path:
    workload = json.loads(WORKLOAD.read_text())
    workload["phases"][-1]["seconds"] = peak_seconds
    out.write_text(json.dumps(workload))
    return out


def bench(launcher: str, workload: Path, scale: str, cluster: Path, report: Path) -> list[str]:
    return [launcher, "bench", str(workload), f"--scale={scale}", f"--dir={cluster}",
            f"--json-out={report}", f"--workers={WORKERS}"]


def await_second_zero(load: subprocess.Popen[bytes], log: Path) -> float:
    while load.poll() is None:
        if found := re.search(r"from Unix time ([0-9.]+)", log.read_text()):
            return float(found[1])
        time.sleep(0.2)
    sys.exit(f"The load did not start. See {log}.")


def roll(label: str, cluster: Path, zero: float) -> list[Step]:
    steps: list[Step] = []
    start = time.time() - zero
    command = [BUILD, "cluster", "restart", "--json", f"--dir={cluster}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as restart:
        for line in restart.stdout or []:
            steps.append(Step(f"{label} {json.loads(line)['id']}", start, time.time() - zero))
            start = steps[-1].end
    if restart.returncode != 0:
        sys.exit("The roll failed.")
    return steps


def judge(report_file: Path, steps: list[Step]) -> bool:
    report: dict[str, Any] = json.loads(report_file.read_text())
    timeline = report["timeline"]
    for step in steps:
        rows = timeline[int(step.start) : math.ceil(step.end)]
        worst = max((row["delivery_p99_ms"] or 0 for row in rows), default=math.nan)
        print(f"{step.name:24} {step.start:4.0f} s to {step.end:4.0f} s: "
              f"worst second's p99 {worst:6.0f} ms")
    covered = steps[-1].end <= len(timeline)
    if not covered:
        print("The load ended before the roll did. Give it a longer --peak.")
    # A message that was refused or never delivered counts as infinitely late.
    whole = all(math.isfinite(row[figure] or 0) for row in timeline
                for figure in ("delivery_max_ms", "saved_p99_ms"))
    return covered and whole


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder, for the cluster and the reports")
    parser.add_argument("--scale", default="0.1")
    parser.add_argument("--peak", type=int, default=280, help="seconds at the peak rate")
    parser.add_argument("--port", default="0", help="the cluster's first port")
    parser.add_argument("--only-roll", action="store_true", help="leave the level as it is")
    parser.add_argument("--tuned", action="store_true", help="both releases are tuned already")
    options = parser.parse_args()
    out: Path = options.out.resolve()
    out.mkdir(parents=True)
    cluster = out / "cluster"
    last = subprocess.check_output([ROOT / "upgrade" / "previous-release"], text=True).strip()
    for launcher in () if options.tuned else (last, BUILD):
        subprocess.check_call([launcher, "tune"])  # As the manual has every host do.

    def operate(launcher: str, *words: str) -> None:
        subprocess.check_call([launcher, *words, f"--dir={cluster}"], stdout=sys.stderr)

    operate(last, "up", "--detach", "--no-demo", f"--port={options.port}")
    try:
        workload = lengthen(options.peak, out / "workload.json")
        log = out / "roll.txt"
        command = bench(last, workload, options.scale, cluster, out / "roll.json")
        with log.open("w") as text:
            load = subprocess.Popen(command + ["--no-rehearsal"], stdout=text, stderr=text)
        try:
            zero = await_second_zero(load, log)
            time.sleep(max(0, zero + ROLL_FROM - time.time()))
            steps = [Step("calm", CALM_FROM, ROLL_FROM)]
            steps += roll("old stops", cluster, zero) + roll("new stops", cluster, zero)
            sound = load.wait() == 0
        finally:
            load.terminate()
        sound &= judge(out / "roll.json", steps)

        if not options.only_roll:
            operate(BUILD, "cluster", "level", "4", f"--shut-out={2**31 - 1}")
            command = bench(BUILD, WORKLOAD, options.scale, cluster, out / "raised.json")
            with (out / "raised.txt").open("w") as text:
                sound &= subprocess.call(command, stdout=text, stderr=text) == 0
            sound &= judge(out / "raised.json", [Step("at the new level", 20, 35)])
    finally:
        operate(BUILD, "down")
    print("Nothing was lost, doubled or refused." if sound else "FAILED.", f"See {out}/*.txt.")
    return 0 if sound else 1


if __name__ == "__main__":
    sys.exit(main())
