# `erase` looked at one part of a restored ward

**Found by** an independent check by a model, on real processes.

**How it showed.** Erasing the old part destroyed the chart that a correction in the successor had taken from it. Erasing the successor destroyed a correction and a withdrawal, so a new device showed the old dose and the withdrawn words.

**Cause.** Versions span the parts, and the command read only the corrections of the part that it was erasing.

**Fix.** It reads every part, and `ErasureCut` lowers the cuts together until no kept message reads differently. Cutting each part by itself would keep two expired versions for ever, each for the other's sake.
Parts are erased oldest first, and a failure stops the rest. A device that lacks an earlier part erases no correction.

**Cost.** It needs every part's shard and keys. A device keeps its copies of an erased part for weeks, and until then `--before` spares the later corrections of those.

A program's own `eraseBefore` is [checked by the device](bug-erasure-brought-back-a-replaced-chart.md). So is each order of `erase`, which tells it of the other cuts.

**Test.** `ErasureCutTest` cuts a restored ward at every message, in one part and in both.
