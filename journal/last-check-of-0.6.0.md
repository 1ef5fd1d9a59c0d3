# The last check of 0.6.0

**The record.** Models that wrote none of the product wrote a recorder and a checker. About 40 devices used the Java library while stores, gateways, witnesses and authority hosts were killed, paused, cut off, emptied, rolled back and restored.

| Commit | Runs | Broken promises |
|---|---|---|
| 517624e8 | Three, with 42 faults, 15,770 messages and 271,458 deliveries | None |
| 6da3e5cd | Two: three zones, and the default layout | None |
| 2968b38b, after which only the command `send` changed | Two, of both layouts, with 36 faults, 18,450 messages and 314,194 deliveries, on a starved machine | None, but [corrections stalled](bugs/bug-corrections-stall-in-a-busy-ward.md) |

At first the checker caught 40 of 41 doctored records. It was made stricter about disowned messages, and then caught all.
It does not see the command line, browsers, HL7, pushes, wrong clocks or lying servers. It does not judge fresh reads after a restore, and no message was really disowned.

**The roll.** `upgrade/roll_under_load.py --scale 0.05` took the real 0.5.0 up to 47f621a8 under the load of 7,485 devices, and raised the level. Nothing was lost, doubled or refused, and all 585,627 saved messages were found afterwards.
The machine was shared, so its times mean little. The worst second's p99 was 124 ms while 0.5.0 stopped, and 5.3 s while the only witness of 0.6.0 restarted.
