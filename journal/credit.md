# Credit in place of windows

## The problem

Each gateway loop kept a `Window` for each shard and each of three lanes, and sized it by how late its probes came back. That was 864 estimators for the hospital, and each saw only the sum of the path, the disk and every queue.
So a slow disk looked like an overload, a takeover looked like a surge, and each got a rule of its own. With a site cut off at a million devices, sends stood for seconds at gateways while the sequencer's queue stayed under 10 ms.
In the [first traced run](where-the-time-goes.md), turnstiles were 825 ms of the slowest 1%'s 2,700.

## Options

`models/credit.py` runs one shard and 18 gateways. Each gateway gets an equal share of one budget, and spends it on sends first. The columns differ in the budget, and in when credit comes back.
Each cell is the p99 of sends in ms: in all, and then only the part after they left their gateway. That part must stay under about a second, or devices repeat and the work grows with the backlog. Five seconds of twice the capacity cost 5 s whatever the rule.

| | No limit | 512, back when written | 4,096, back when written | 1,024, back when taken |
|---|---|---|---|---|
| Calm | 14 / 14 | 14 / 14 | 14 / 14 | 14 / 14 |
| Sites 30 ms apart | 65 / 65 | 1696 / 65 | 65 / 65 | 65 / 65 |
| Commits take 250 ms | 254 / 254 | never / 254 | 254 / 254 | 254 / 254 |
| An election of 300 ms | 342 / 151 | 289 / 25 | 342 / 151 | 296 / 60 |
| Twice what the leader can do | 4964 / 4964 | 5097 / 25 | 4980 / 204 | 5008 / 60 |
| The same, on a small machine | 4958 / 4958 | 5049 / 314 | 4999 / 2553 | 5034 / 639 |
| Twice what the gateways can do | 4964 / 4964 | 4987 / 62 | 4990 / 510 | 5576 / 246 |
| One gateway is slow | 14 / 14 | 14 / 14 | 14 / 14 | 14 / 14 |
| A flood through one gateway | 4965 / 4965 | 24 / 15 | 21 / 21 | 15 / 15 |
| 50,000 full syncs | 14 / 14, syncs 5013 | 14 / 14, syncs 5829 | 14 / 14, syncs 5013 | 14 / 14, syncs 5013 |

**The first guess was wrong.** It was one fixed budget of unfinished work, with credit coming back once the gateway has written the pushes. No size suits. A small one throttles distant sites and slow disks, and a large one lets 2.5 s gather inside a small machine.
The budget then has to cover the commit's time, which is unknown, and that is the very thing that `Window` estimates.

**If credit comes back when the leader takes a request off its queue,** it need cover only the link. A slow disk then holds no credit, so nothing has to tell a slow disk from a full queue. Each stage judges only its own queue, which it can see:

1. A gateway may have its share of 1,024 units that the leader has not taken. Syncs and files may use only half of that.
2. The leader takes sends first, and takes nothing while commands that are committed wait to be applied.
3. A gateway forwards nothing while its own oldest push has waited 40 ms.

Equal shares did well enough in every case, so gateways need not report their backlogs, and the leader divides nothing.

## What the model does not show

- When gateways are the limit, rule 3 swings between stop and go, and the backlog clears 11% later. Forwarding a trickle while behind may mend that.
- The slow gateway has no senders of its own. Under rule 3 they would starve, so its devices must leave or get that trickle.
- Its links are steady and its gateways equally loaded. On starved hosts a hop took 200 ms at times, and one feed can need a whole budget. So a loop needs a floor of about 64 units, and the leader should divide the budget among those who are using theirs.
- The leader is one processor, so rule 2's wait for the applying thread is not modelled. Nor are repeats, races, a full network, or today's `Window`, whose cases are in `TurnstileTest`.

## What was built

| | |
|---|---|
| A loop's credit | 64 units for each shard and kind of traffic, without asking. Only work that a probe follows counts, so a loop without credit always has an echo coming. `Window` needed a rule for that |
| Running low | A loop that has used half of that, or has requests waiting, says so in its probes. Those behind sends are then echoed twice: as the sequencer takes them, and after the commit. A calm shard sends no more echoes than before |
| The budget | 1,800 units of sends, divided among the loops that ran low in the last 200 ms. Other kinds get 720, and a loop that runs low on an earlier kind counts as three |
| Rule 2 | The sequencer proposes nothing while 3 MB are not yet applied. That needs no measure of the applying thread, and also covers a full disk or link |
| Rule 3 | Not built. An echo waits behind the pushes, on the link and in the loop, so a gateway that is behind gets its credit back late, and never stops altogether |

It replaced `Window`, with its calm rate, its quickest path, its giving way and its growth at a takeover, and the 16 timed slices in which an election's backlog left.

## Wrong guesses

- **That half the credit in use was sign enough of wanting more.** Echoes come in bunches, so a loop with a backlog looked idle for a moment, was given the usual 64 in place of its share of 8, and syncs took a quarter of a shard from the sends.
- **That a loop could count as wanting for a second.** A ward's new key makes every loop ask at once, and the one that still had work then got a twentieth of the budget. With one shard at full load on virtual machines, 1% of probes followed a wait of over 100 ms.
  Sends were not among them, by the trace. That this was the cause is inferred, and `TurnstileTest` shows the effect.
- **A budget of 2,048.** Shares are rounded up to whole probes, so over 200 ms gathered in the test's leader.

## Measured

`ac2b86ee`, which has windows, and `dae3e5f6` took turns three times on a 32-core machine that ran nothing else. The later commit also has early words, relief for gateways and the witnesses' changes, so **credit was not timed by itself.**
The host spoiled the first pair, whose cores waited 77 and 29 s for it. Times are in ms, and no run had a violation.

| | Windows | Credit, and the rest |
|---|---|---|
| `brief-surge.json` at a tenth, with the relay on four cores: p99 at twice the peak | 9,273 (spoiled), 843, 7,467 | 10,019 (spoiled), 4,235, 4,760 |
| Saved a second, of 8,000 | 5,931, 7,915, 6,544 | 5,454, 6,862, 6,853 |
| p99 at the peak before it | 118, 83, 58 | 1,599, 75, 81 |
| `cut-site.json` with the nodes on ten cores: p99 while a site is cut off | 47,219 (spoiled), 1,030, 882 | 1,231 (spoiled), 1,340, 3,039 (the generator was 1.2 s late) |
| p99 once it is back | 37,454, 1,969, 1,655 | 6,423, **4,059, 4,102** |

**No gain is shown in an overload, and the heal is twice as bad as it was.** Its worst second was 5.6 s, against 3.2 and 3.9. It lasts about as long, 13 or 14 s against 11 or 14. The longest waits were at turnstiles, for up to 10 s.
The cause was not found. The relay's cores are full in that case, so it may be that early words cost more of them, or that a backlog of reads now gets too little credit.

## What it gives up

A fixed budget fills a path of 180 ms at 10,000 sends a second, and no more. A window could grow to 4,096 for each loop.
After an election a loop's backlog past 64 waits for one round trip. While a leader of 0.6.0 serves, each loop has only the usual credit.
