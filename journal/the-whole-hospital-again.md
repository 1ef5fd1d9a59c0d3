# The whole hospital on few, large machines

**The question.** One machine holds a quarter of the hospital, and there the generator decides the tail. Wards are four times as hot at full size, and there are more shards and witnesses.
What do the new message path and the manual's layout give there? And does a change of members still take 23 s with pages open?

Both runs are `short-shift.json` with `--history-cap 2000 --no-rehearsal`, on 6 stores of 4 cores with 4 shards, on virtual machines whose hosts were busy. **Neither says what a real network would give.**

| | 27 machines, at `cd1cbb29` | 63 machines, at `98b55ddc` |
|---|---|---|
| Gateways, witnesses and workers | 12 on 6 machines, 6 on 3, and 24 on 12 | 18, 9 and 30, each alone |
| Starved machines | 16 | 56. Two lost a third of their time |
| A round trip at the median | 3 to 7 ms, but up to 50 to a gateway | 1 to 17 ms, and 7 to 90 at p99 |
| Delivery p50 and p99 | **It collapsed** at about 22,000 messages a second | **90 and 2,443 ms.** 0.4.0 had 44 and 91, on another day |
| Relay cores | | 21.6, of which the stores took 6.9. 0.4.0 took 24.5 |
| Witness cores | | **10.5.** 0.4.0 took 6.8 |
| Saved, and none lost, doubled or reordered | 1,856,576 | 2,459,418 |

The first layout was our mistake, twice over. Each machine's packets pass through one thread of a tunnel, and a gateway's machine that we looked at had dropped 570,000.
And with 20,000 descriptors a process, six witnesses had no room for a fifth of the devices, whose redialling probably made the generator late from the start. So few large gateways remain untried at full size.

In the second, every second with a p99 over 1.6 s lay in three episodes in which the generator ran 2 to 3 s late. The others at the peak were still 160 ms or more.
Two witnesses that we profiled spent nearly a third of their time collecting garbage.

A third run, with `--browsers 1 --reading`, never began: the 300 full devices did not finish their first sync. So the second question is open.

## As browsers

**The question.** Did that run hang by the product's fault, or because old servers with the same keys were still running? It does not hang at any size that one machine holds.
And does a notice reach all 150,000 devices in 5 s?

The hang did not return in two runs at `7709697e` on 63 machines, one fresh and one after every server had been stopped. We found no cause in the code. The notice was not run.

**Both runs collapsed.** The generator ran 57 and 56 s late at p99, and 13% and 11% of the peak's deliveries had not come when it stopped waiting. In the first, nothing saved was lost, doubled or reordered, the relay took 24.6 cores, the witnesses took 9.7, and the nodes committed what reached them within 250 ms at p99.
A profile of the second run's first 25 s showed no loop over 42% busy, so a few devices may have starved behind others on their loop. Both runs had the smaller share for long turns (`e568bcf2`). That guess is not tested.
