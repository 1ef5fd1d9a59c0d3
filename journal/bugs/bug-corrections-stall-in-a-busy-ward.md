# On a starved machine, corrections stalled in a busy ward

**Found by** an independent check by a model, in its record of a run at a load of 120 to 430 on 32 cores.

**How it showed.** In the busiest ward, 88 corrections waited a median of 10 s at the head of their devices' queues, and 14 over 45 s. For 440 plain sends the median was 0.3 s. One correction expired after 127 s, and two sends behind it were voided. Their sender was told. A second run showed 3.2 s against 0.7 s.

Two [later runs](../reviewing-early-words.md#the-record) showed it again, at a load of about 50 to 150, in a ward that saved some 20 messages a second. One correction waited 53 s. Another waited 86 s, and an urgent message behind it 104 s.

**Wrong guess.** That `ConditionJudge.ofStanding` waited because the device always had entries that it had not shown. A push is shown in the step that verifies it.

**Cause.** A send's conditions are judged each time that it is signed for a position. For a correction, or a reply that has its question's patient, that read and decrypted every entry since the cited message, afresh.
So the device answered each offer late, and [nobody waits for a slow device](../../docs/contention.md#offers). Each lost turn made the next reading longer.

**Fix.** The outbox keeps that reading until its run has landed, so each later judgement takes in only what is new. It starts again if the device gets a key. The conditions, and when they are judged, are the same.

**Test.** In `BusyWardCorrectionTest` a simulated device pays for each entry that it reads from its store. It corrects a message 600 entries back, in a ward with 20 messages a second, and then sends an urgent one. Simulated time until both had landed:

| For each entry | Reading afresh | Now |
|---|---|---|
| 1 ms | 6.5 s | 3.7 s |
| 2 ms | 13.8 s | 7.5 s |
| 4 ms | 34 s | 16 s |
| 5 ms, as in the test | Neither had after 130 s | 21 s |

What remains is about six readings' worth, once for each correction: three before it first leaves, and the rest after it has landed. They do not grow while it waits.
The recorded runs were not repeated, so they may have had a second cause.
