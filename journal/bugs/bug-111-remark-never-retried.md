# The remark on a cancelled message was lost behind another send

**Found by.** An independent check by a model, on real processes.

**How it showed.** A cancelled message had landed. Its remark travelled behind a send that expired, and was refused with it. Its author was told that readers knew.

**Cause.** A void refused all that was in flight, and any record under the remark's id counted as done.

**Fix.** Such a remark stays queued through a void, and cannot be cancelled. A command says that readers are told only once the remark is saved, and repeats its warning until then.

**Test.** `SetbacksTest.aRemarkOutlastsTheVoidOfAMessageThatItTravelledWith`.

**What was weighed, or went wrong.** The other half stayed open until [0.5.0](../dates-in-doubt.md): a message that was saved in time, while its device was off until after the expiry, is marked as expired. A receipt bears no time, so that device cannot tell it from one that a paused node saved late. Dropping the mark would hide the late one. A time from the relay would not settle it: a leader knows when it proposed an entry, not when a majority saved it, and a lying relay could use it to hide its own delay. The page, `read`, transcripts and `audit` no longer say that the message went late, only that it may have
(`OverruledTest.nobodyIsToldForAFactThatItWentLate`, which failed first). `aMessageThatWasSavedInTimeWhileItsDeviceWasOffHasNoMark` was expected to fail, and replaced a script on real processes that showed the bug only at times.

**Cost.** None.
