# Where a hot ward's time goes

The incident had a delivery p99 of 450 to 560 ms, `hot-churn.json` about the same, and 300 racers took 200. We had put that down to bytes, voided runs and the generator.
This time every step of every send was logged: in the simulation, where computing is free, and on real processes.

The simulated ward has 400 members on 1,000 devices, of which 120 are online, on the workload's links, and takes 130 messages a second. Each figure is one seed of 12 to 60 s. Times are in ms.

## Phones were too few to be waited for

**With no race, no removal and no CPU, the incident's ward still had a p99 of 304.** The slowest tenth of the racers had no say in the deadline, and a tenth of that workload's devices are on a mobile network.
So they counted as slow, were pushed aside again and again, and got in by slow turns, after four or five round trips. `hot-churn.json` has 15%, and never showed it.

Now any nine users can raise the deadline to what a phone needs. The price is that nine who feign it can make a ward wait 115 ms for each of their answers.

| Simulated delivery p50, p99 | Before | After |
|---|---|---|
| No changes of members | 65, 304 | 67, 143 |
| 2.2 a second | 65, 614 | 78, 229 |

## The other changes

| Change | Why | By itself |
|---|---|---|
| A removal waits up to 100 ms for a moment with no slow answer open | All that arrive while it stands in the plan are voided, and it stood there for a phone's round trip | Simulated p99: 229 to 220 in the incident, 297 to 280 in `hot-churn` |
| A crowd is released once seven in eight have answered | Nearly all 300 had answered after 55, and two or three stragglers held them until 78 | The push left at 62 to 71, not 83 to 90 (real processes) |
| A deadline allows for the entries that were just pushed, and a removal lets a crowd finish | One late answer cut a race. The new offers queued behind its 200 KB, so it was cut twice more, and a removal in it held all other messages for 570 | Not timed alone |
| It also allows for the quickest commit | A device does not know how far its gateway is from the leader | Not timed |
| A device is judged by its last answer if that beats its claim | One slow ping had a phone claim 141 for 75. It was voided six times, and took 1.4 s | Not timed alone |
| A rejected sender waits for the push, and ignores the rejection of a run that it has replaced | Each of 45 voided messages a second also cost a read | 23 reads to none, in `KeysUnderChurnTest` |
| A remover fetches, wraps and uploads in parts | Its link idled in each direction in turn | Simulated time until its run leaves: 166 to 125 on Wi-Fi, 410 to 330 on a phone. **None seen in `bench`,** whose links hand over all of one read at once |
| A removal is hurried, and counts for its size in a gateway's window | Even in a chat of three it filled the window, for a commit | Not timed |

## The generator fed itself

Some of the gain is the generator's, and no real device's. A thread that fell behind stayed behind. Any backlog held a frame of keys, after which none of its pushes was shared, at ten times the cost.
One thread in ten then ran a second late beside others at 50 ms. It now lets the device take that frame first. And devices with a send under way now share decrypting, as idle ones did.
Both were later [taken back](the-slowest-percent.md#taken-back), as too kind. The figures on real processes below were not repeated without them.

## Real processes

On 18 cores of a shared machine, with `--light` and the logging on, one run each. *After* has all of the above but the table's third to fifth rows. The generator's share of the gain was not split off.

| | Before | After |
|---|---|---|
| 300 racers: all saved, median and worst of 8 | 196, 223 | 151, 173 |
| The same with `--sites 12,22,30` | Not run | 208, 222 |
| `hot-churn`: delivery p99 | 457 to 535, on an idle machine | 348 |
| The incident at a tenth: p99, with a generator over a second late in both | 8,446 | 1,208 |

With those three rows too, and 14 threads for the generator in place of 10, the incident's p99 was 766. Most of its last 20 seconds were at 180 to 310, and those of the second race at 345 to 492, where they had been 680.
The worst were the ten seconds or so after the jump in load, when the generator ran late. **So 200 is missed, and we have not shown that it is as quick as 0.3.0:** that needs both on an idle machine.

**Twice the load** for 36 s, and then the calm rate, was run once on those cores. Its p99 was 9 s, with the generator 1.7 s late. It was 159 ms again a second after the load fell, and everything finished with no violation.

`brief-surge.json` at a twentieth had no second over 61 ms while at twice the peak. That fills no node, so it says little of overload control.
A change of members took 96 at the median there: about 23 for certificates, 30 for the run, and 26 to 56 for the witness. So 80 needs one of those round trips to go.

## What failed, and what is left

- **Holding other removals until a lone one's epoch has landed** left the simulated p99 at 280, and slowed changes by 55.
- **An ordinary loser already pays one round trip and nothing more:** 46 to 50 in the simulation, against 25 for a winner.
- **A race's floor is about 90** (computed): two round trips and a commit, and 165 KB at 30 Mbit/s. Of the other 60, about 25 are before the push and 35 after it, with 1,000 devices on ten threads.
- **A voided phone pays two and a half round trips,** and the wait for the remover's signature. In `hot-churn` that is 6% of the messages, so the simulated p99 stays near 280.

Three designs would go further. None was built.

| Design | Why not |
|---|---|
| Keep a message's key outside the chain's hash, so that a voided sender keeps its place | A sender and the relay could then show members different things, with no fork |
| Open the next epoch some time before the removal | A member would be locked out while still on the list, and for good if the remover vanished |
| Let one remover's epoch cover its rivals' planned removals, bound to a hash of the members | It halves the voidings, but those left still set the p99. We estimate a tenth, for a new form of entry |
