# Two things that nobody can know after a restore

**Found by.** The project's own review. They are bugs 41 and 40, and both are now limits, of which the product tells its user.

**A read misses a saved message, with no warning.** The witness is down. A doctor's message is saved, her phone goes off, and the relay is restored from a backup.
Compare that with a day on which she wrote nothing. The backup, the witness and every other device hold the same bytes in both. So a reader that warns in one warns in the other,
and one that waits for her phone waits for ever if it is lost. All that can be said truthfully is that the part was restored, which `Summary.restore()` and `read` say. The page now adds that the last messages may be missing.
If the witness or any online device has heard of the message, the read is *behind*.

Only a second copy before the receipt would close this. Chat would then stop whenever the witness is down.

**A send is neither saved nor refused.** It left the device, and no receipt came before the relay was lost. In one world it never arrived. In the other it was saved,
and shown on one phone that is now off. The sender's device sees the same in both.

| It could | In the second world |
|---|---|
| Refuse it | A refused order has been shown, and comes back |
| Send it again | One send is on two chains, at two places |
| Call it saved | Right there, but in the first world nobody ever sees it |

So it says that the fate is unknown, and that the author should look and write it again. It still becomes saved if it is handed back. Asking every member's every device would decide it, but only if none is lost.

**A copied folder that meets an erased message** is not of this kind. A hash of the send's id in the entry's header would decide it. That changes the format of every entry, and was not attempted.
Commit 8f5a9891 tried another way, which passed the test: the nonce followed from a secret of the device and from all that was sealed, so the copy could seal its send again and compare hashes.
It was undone. Whoever had the sender's unlocked device could then confirm a guess at her erased message, and clinical messages are short. That weakened erasure for everyone, to spare a copied folder an honest "unknown".
Storing a nonce with the send was rejected too: two copies that dated it differently would use it twice. It is now mended by a random secret for each send, deleted with it. The nonce follows from that and from all that is sealed, at the cost of one HMAC. A send that 0.5.0 queued has no secret, and stays unknown.

**Tests.** `ReadingAfterRestoreTest` and `SendingAfterRestoreTest` check what the user is told.  The second also has the copied folder.

The missing message and the unknown send were [looked at again](../what-a-restore-cannot-mend.md), and have tests that are expected to fail.

## A send whose place was taken

A signature is good for one index. So a send can never come back if the verified old part has other entries at every index for which it was signed, whatever the relay says. Such a send was still called unknown.

**Fix.** The process that queued a send remembers the furthest index for which it has signed it (`SignedPlaces`). Once the old part reaches that far without it, it moves to the successor.
Another process that takes the send over leaves a note, and the send then stays unknown. So does one whose process has restarted: storing each index would add a synced write to every race that is lost.

**Test.** `SendingAfterRestoreTest.oneWhosePlaceAnotherEntryHasTakenLandsOnce`, seen to fail. The note has no test of its own.

**Left.** A send that was signed for the index just past the part's end, [which nothing online can settle](../what-needs-a-new-format.md#a-send-of-unknown-fate). In a quiet ward that is every one. No drill was run, so we do not know how many of theirs this settles.
