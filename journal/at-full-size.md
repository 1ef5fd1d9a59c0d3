# Measuring at full size

Most of the designs against overload, failover and cost were chosen at a tenth or a quarter of the hospital. This is what
separate machines then showed. [Performance](../docs/performance.md) has the current figures, and
[shift-change.md](shift-change.md) the first release's.

## A quarter, on quiet hosts

Commit `5a9c684`, 3 stores and 6 gateways, no rehearsal, one run a row. A ping between machines took 1.5 ms.

| Workload, at `--scale 0.25` | Seen |
|---|---|
| Shift change | Delivery p50 33 ms, p99 60, p99.9 90. Full devices 61, everyone 64. Races 274 ms at the median. Relay 5.2 cores, witness 0.83 |
| Surge | Never under 19,441 saves a second of 20,000, and none refused. p99 126 ms during it, and 58 in the next 20 s |
| A store is killed | The worst second's p99 is 195 ms. Then 58 to 61 while it is away and while it returns, against 64 before |
| A gateway is killed; another is unplugged | 1.1 s; 1.9 s |
| With `--reading`, half an hour later | 8.2 cores. But checking the same signatures now cost 40% more, so the readers' share is about 13% |

That run unplugged the store that it had just killed. It led nothing by then, so the fault showed nothing, and the schedule now unplugs another.

## What only the full size showed

| Run | Seen | What came of it |
|---|---|---|
| `b02d776`, 6 + 18 nodes, 6 witnesses, 24 generators | A store stopped on a corrupt heap | [Another collector](collector.md) |
| The same | One generator of 24 saturated, and 4.5% of deliveries never came. Six witnesses hold 113,000 devices, and the rest kept dialling them | A full witness is now cheap and says so. Nine witnesses, 28 generators |
| `6dc72f81`, 3 GiB heaps | A store fell silent for over 100 ms and lost its shard. Its successor then collected garbage without a break | 6 GiB |
| Four faults | A restarted store says that it serves once it has reached its floor, but is still behind. A second fault in that time stalled a shard for 2 s | [Catching up is no longer paced then](restarting.md) |

A join across 2,000 changes of members ran the generator out of memory: its former members were online, held no view, and each fetched its whole
time in the channel. They are now drawn from users who are offline. That run then showed joins of 1.6 MB, whenever the roster's links arrived before the key.
They now wait half a second.

## The hosts

The same signature benchmark gave 13,300 to 17,000 checks a second on each core early in the day, and 6,700 to 13,100 for the published runs. A quarter of
the hospital went from a p99 of 60 ms to 78 in the same hours, though a longer [pace](pace.md) was part of that. So figures from different hours cannot
be compared, and neither can the first release's 87 ms with today's.

## Against earlier versions

The first release, `45ab752`, ran once at scale 1 on the same 63 machines. It held the peak on 33 to 35 relay cores, against 26 to 27 now with 6 GiB heaps and 31 with its own 3, although its
generator stores no wraps. It has no p99: a worker crashed in the collector after 124 s, and there was no time to repeat it.

Three versions then ran in turn, three times each, on one busy 8-core machine, without rehearsal. The workload was shift change at
`--scale 0.02 --history-cap 20000`, with 20 s of warm-up, 50 s of peak, races at 30 and 50 s, and no joins or storm. Each used its own generator, and only
the newest has full devices, stored wraps and a full witness.

| | `5667b43` | `45ab752` | `6dc72f81` |
|---|---|---|---|
| Delivery p50 | 584; 1,518; 341 ms | 31; 31; 32 ms | 35; 36; 35 ms |
| p99 of the median second | 40; 35; 12 s | 53; 53; 54 ms | 56; 66; 57 ms |
| p99 of the run, which is the races' seconds | Never; never; 37 s | 127; 135; 204 ms | **271; 1,025; 280 ms** |
| The quicker race, saved | Never; never; 63 s | 584; 410; 465 ms | **635; 632; 769 ms** |
| Relay cores | 3.3 | 2.9 to 3.0 | 2.2 to 2.4 |
| Witness cores | 0.8 | 0.24 to 0.26 | 0.15 to 0.16 |

The first version's races overloaded its generator, which ran over a second late.

**Races have become slower.** With `--light`, so that both generators do the same, `ward-race.json`'s median race was saved in 302 and 326 ms against
246 and 215, and delivered in 674 and 717 against 417 and 364 (two machines, one run each). A profile of both generators in the same races gave the devices' threads 57 CPU seconds
against 38. Opening messages went from 7.9 to 18.5 of those, since [each now has its own key](message-keys.md), which takes an HMAC and a fresh key schedule. That is
a millisecond or two for a real device in such a race, but the generator pays it 1,000 times on a few cores. How much of the later receipts is the relay's doing was not separated.

## The final code against the release

`45ab752` and `300db098` ran alternately, three times each, on one otherwise idle 32-core machine with 3 nodes. Shift change was at
`--scale 0.1 --history-cap 100 --no-rehearsal`, with 15 s of warm-up, 40 s of peak, races at 25 and 45 s, and no joins or storm. Each used its own
generator, so again only the newer has full devices, stored wraps and a full witness. Each run was followed by `ward-race.json`, cut to 2 races
of warm-up and 10 measured, with rehearsal, and with `--light` on the newer. Times are in ms, and bold is worse in every run.

| Shift change | `45ab752` | `300db098` |
|---|---|---|
| Delivery p50 | 33.1; 32.7; 33.0 | **36.2; 37.8; 36.1** |
| Delivery p99 | 68.4; 66.8; 66.6 | 62.5; 64.4; 61.9 |
| Delivery p99.9 | 120; 128; 123 | 102; 102; 100 |
| p99 of the median second | 64.9; 64.0; 63.8 | 57.0; 59.7; 57.0 |
| Everyone, p99 | 71.0; 69.0; 69.0 | 66.8; 73.7; 71.0 |
| The two races, saved | 271, 319; 258, 267; 250, 365 | 247, 273; 211, 295; 240, 291 |
| The two races, delivered | 465, 477; 381, 484; 392, 543 | 356, 459; 319, 487; 379, 386 |
| Relay cores | 4.56; 4.41; 4.50 | 3.44; 3.80; 3.33 |
| Witness cores | 0.53; 0.47; 0.46 | 0.37; 0.38; 0.33 |
| Generator cores | 5.21; 5.06; 5.20 | **7.29; 8.15; 7.22** |

| Ward race | `45ab752` | `300db098` |
|---|---|---|
| The median race, saved | 188; 166; 182 | 175; 176; 182 |
| The slowest, saved | 200; 195; 212 | **232; 214; 265** |
| The median race, delivered | 216; 213; 213 | **265; 280; 269** |
| The slowest, delivered | 237; 227; 244 | **361; 365; 408** |
| Generator cores | 0.40; 0.40; 0.38 | **0.50; 0.46; 0.51** |

None of the twelve runs had a violation, or a refused or unfinished send. By the medians, p99 is 6% lower on 24% fewer relay cores, and p50 is 3 ms higher.
The median race is saved as soon as the release's, and races in the shift are no slower. **A race alone is still delivered 26% later.** The generator
uses a quarter more CPU there, but these runs do not separate its share of the delay from the relay's.

The generators' collectors differed too: generational in the release, and plain in `300db098`. `5b2d3017` has since made it generational again.
That is not the cause: in one more pair of ward races, `1c3a587f`'s median was saved in 176 ms against the release's 181, and delivered in 270 against 221
(the slowest in 308 against 237). Shift change was not run again.

## Ten hospitals

A model, not a measurement. Shards and gateways grow with the scale, so each keeps its load, and what changes is the number of messages between nodes.
Each costs 58 µs at its two ends, as [measured before](shift-change.md#ten-hospitals).

| For each hospital | Scale 1 | 3 | 10 |
|---|---|---|---|
| Gateways that a batch reaches. It has 53 messages for 180 users, and two in five also a ward's | 20 | 58 | 146 |
| Pushes a second, at 750 batches | 15,000 | 43,000 | 109,000 |
| Writes from gateways to leaders, of 8 runs every 4 ms | 22,000 | 32,000 | 37,000 |
| Cores added to the 27 | | 2.2 | 6.3 |

That is 8% more for each message at scale 3, and 23% at scale 10. The batches a second are the most that the pace allows on average, and were not counted.

## Wrong guesses

- **"The profile of a quarter holds for the whole."** A store there holds half as many conversations, and its collector had room.
- **"More witnesses only cost cores."** With too few, the devices that they turned away loaded every generator.
- **"A generator's machine that is 60% busy has room."** It has none for a gateway's devices returning at once.
