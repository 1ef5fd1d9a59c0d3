# A member who had been added again was refused after a restore

**Found by** an independent check by a model, in a record of a real cluster that was rolled back. Two sends ended as `NOT_A_MEMBER`, and each had its own cause in `OutsiderCheck`.

| How it showed | Cause | Fix |
|---|---|---|
| An urgent send was refused 1.3 s after others had seen its author added to the successor. Her device heard of that 4 s later | It asked only the closed part's shard, and took its own knowledge of later parts for current | In a closed part it asks for the relay's list again, and takes that in, before it refuses |
| A send was refused as the restore was announced, 2 s before her addition was handed back | The 15 s for lost entries ran from when the witness first showed them, though nothing is handed back before the notice | They run from no earlier than the first wait after the notice |

**A wrong guess.** `Restoration.endImpasse` was suspected, but the first refusal took 0.25 s and not 45 s. A newcomer's send, which goes that way, was saved without the fix too.

**Cost.** An outsider's refusal in a restored conversation takes one listing of every shard, so it waits while any shard has no leader. If entries are missing, it takes 15 s.

**Tests.** `AddedAfterRestoreTest.oneWhoReturnsIsNotRefusedWhileThePushOfHerSeatIsLate` and `oneWhoseReturnWasLostWaits…` failed without the fix. The run on the real cluster was not repeated.

## After a second restore

An independent check by a model found a third, on real processes. His addition lay in a successor that he did not know of, and a second restore lost it. His send was refused before the restore was announced.

**Cause.** The relay's list of his seats was trusted, though the successor's shard was closed and nothing had been handed back.

**Fix.** In a restored part, a refusal waits while a shard in which the ward may go on is closed with no notice, and until a higher shard's notice is 15 s old. It then asks for the list again.

**Test.** `SendingAfterRestoreTest.oneWhoseReturnASecondRestoreLost…`, seen to fail first.

**Cost.** A real outsider's send waits that long too. An addition that comes back later than that is still too late.
