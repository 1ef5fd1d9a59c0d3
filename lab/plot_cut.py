#!/usr/bin/python3
"""Draws docs/images/site-cut.svg from site-cut.csv beside it. Needs Debian's python3-matplotlib.

Each row is one second of the `timeline` in a report of `chainmail bench --json-out`.
"""

import csv
import importlib
from pathlib import Path

# By name, so that mypy gives the same verdict whether or not matplotlib is installed.
pyplot = importlib.import_module("matplotlib.pyplot")

DATA = Path(__file__).resolve().parent.parent / "docs" / "images" / "site-cut.csv"
TARGET_MS = 1500
LINES = {"delivery_p99_ms": ("p99", "#c2410c"), "delivery_p50_ms": ("median", "#1d4ed8")}


def main() -> None:
    with DATA.open(encoding="utf-8", newline="") as file:
        rows = list(csv.DictReader(file))
    seconds = [int(row["second"]) for row in rows]
    cut = [int(row["second"]) for row in rows if row["site_cut_off"] == "1"]

    # The salt and the missing date make the same data give the same file.
    pyplot.rcParams.update({"svg.hashsalt": "chainmail", "svg.fonttype": "none"})
    figure, axes = pyplot.subplots(figsize=(8, 3.6), layout="constrained")
    axes.axvspan(cut[0], cut[-1] + 1, color="#e5e7eb", label="one site of three is cut off")
    for column, (name, colour) in LINES.items():
        axes.plot(seconds, [float(row[column]) for row in rows], color=colour, label=name)
    axes.axhline(TARGET_MS, color="#6b7280", linestyle="--", linewidth=1, label="target for p99")
    axes.set_xlim(seconds[0], seconds[-1])
    axes.set_yscale("log")
    axes.set_yticks([100, 300, 1000, 3000, 10000], ["100", "300", "1,000", "3,000", "10,000"])
    axes.set_xlabel("Second of the run in which the message was sent")
    axes.set_ylabel("Delivery time, ms (log scale)")
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=4, frameon=False)
    figure.savefig(DATA.with_suffix(".svg"), metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
