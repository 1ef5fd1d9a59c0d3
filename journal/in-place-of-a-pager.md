# In place of a pager

These were decided by reasoning. The other options were not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who repeats an urgent push? | The authority, from its notes, until each person's device says that they answered | The sender's device | Its page is soon back in a pocket |
| What shows that it reached someone? | Their signed read mark | The push service's answer | That says only that the service took it. It is used for the opposite: *could not be woken* |
| When is a handover due? | When the role's newest handover is older than the shift | Timers, with a record of those that fired | A restart or a new leader misses nothing, and a swap by hand stands until the next shift |
| Who reads a rota's clock times? | The command that loads it, with a zone | The authority | A time that is skipped or shown twice is refused while someone is there to mend it |
| What is a team call? | A call on each role | One conversation of all holders | Each role keeps its backup and its handovers, and none waits for another |
| How is a notice acknowledged? | In the read mark | An entry, as for an urgent message | In a channel of 2,000, entries would make 4 million deliveries |

## How fast a notice arrives

`workloads/notice.json` posts one message to every channel of 2,000 at once. At scale 0.1 on a shared machine (6,000 people, 14,994 devices, 3 channels), a channel's last device had it after 126 ms at the median and 316 ms at worst, of nine.
The aim is 5 s for 60,000 people, and that size has not been run. The workload also has a sender for each channel, where a real notice has one for all 30.

Two tries at full size on 18 cores, with `--light`, gave no figure. `bench` refused the first, since the host took 13% of the CPU time. In the second, the limit on open files asked for 19 nodes and 25 workers, and the rehearsal ended with a change of members neither saved nor refused.
We suppose that 44 cold processes overloaded the cores, but did not trace it.

## The page's download

With these features a first visit came to 1,640 KB, over the 1,600 that `BrowserSpeedTest` allows. The build now packs the files with Brotli, and from the authority's own web server it is 1,366 KB.
The code is no smaller, so a server that has only gzip, such as the sample nginx, gains nothing.
