# Do two pipes on one folder give one id two outcomes?

That was reported once, with no record of the steps. We gave the same 480 ids to two pipes on real processes, with expiries of 1 to 60 s and a tenth of them strict, while one pipe, one node or all three were paused in turn.

Both pipes gave the same outcome for every id: 428 saved, 45 refused as strict and 7 expired. A reader had each saved message once, and no other. That was one run, with no kills and no restore. Nothing was changed.
