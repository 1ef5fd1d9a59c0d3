# A restore undid a rename that had been handed back

**Found by.** An independent check by a model, on real processes.

**How it showed.** "Bed 4 Smith" became "Bed 4 Jones" after the backup. A colleague who had not seen that wrote first after the restore. The rename came back and was shown as the last, but the ward kept the old title for good.

**Cause.** Devices repeated only changes of members in the successor.

**Fix.** An admin's device repeats the newest rename of any earlier part that the founder had not seen, unless the ward has been renamed since. As with an addition, its author must still be an admin, on a device that is not revoked.

**Tests.** `TitleAfterRestoreTest.aRenameThatTheFounderHadNotSeenIsMadeAgain`, seen to fail, and the two after it. A race between the repeat and a new rename has a guard and no test.

**A wrong guess.** At first the device repeated nothing if it already showed that title. It may have [taken it over](bug-new-successor-without-a-title.md) from the old part later than a colleague did, who then kept an older one. An independent check by a model suspected that, and `itReachesADeviceThatHadTakenOverTheTitleBeforeIt` failed.

**A bug of the fix.** An independent check by a model, on real processes, had a second process on the folder read the repeat first. It took that for another copy's entry and refused a waiting send, or for a waiting rename, which it called saved and never made. A rename in a successor may now be a repeat, and counts as a send only if its title is that send's. `anotherProcessDoesNotMistakeItForTheSendThatWaits` was seen to fail for both.

A rerun of that check still had 6 of 16 renames end as unknown. One that waited in the old part was compared with the repeat under the old part's keys, which do not open it. The successor now compares them. `norForARenameThatWaitsInTheOldPart` was seen to fail.

**Rejected.** Having each device take the title from the old part. A former admin and the relay could then rename the ward.

**Left.** The old title stands until an admin's device is online, and for good if the rename's author [has been dismissed](bug-change-is-lost-with-its-author.md) by then.
