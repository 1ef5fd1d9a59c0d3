# On a starved machine, corrections stalled in a busy ward

**Found by** an independent check by a model, in its record of a run at a load of 120 to 430 on 32 cores. It is open, and was not repeated with a control.

**How it showed.** In the busiest ward, 88 corrections waited a median of 10 s at the head of their devices' queues, and 14 over 45 s. For 440 plain sends the median was 0.3 s. One correction expired after 127 s, and two sends behind it were voided. Their sender was told. A second run showed 3.2 s against 0.7 s.

Two [later runs](../reviewing-early-words.md#the-record) showed it again, at a load of about 50 to 150, in a ward that saved some 20 messages a second. One correction waited 53 s. Another waited 86 s, and an urgent message behind it 104 s.

**Likely cause,** by reading. A correction goes only if its message's patient still stands, and `ConditionJudge.ofStanding` waits while the device has entries that it has not shown. A slow device in a busy ward may seldom have none.

**No fix was tried, and there is no test.**
