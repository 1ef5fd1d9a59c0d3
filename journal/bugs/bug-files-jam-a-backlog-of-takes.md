# A backlog of takes jammed a device

**Found by** an independent check by a model. 60 alerts lay 400 messages back, and 40 of those had a file, from a bot that gave no `seen`. While `serve` took all 60, a plain send waited 78 s. Nothing was lost.

**Cause.** Each answer about an alert reads from the alert to the head. For each file there, `Crossings.writtenDuringUpload` loaded up to 1,024 earlier entries, to see whether the same device had written one of them later. That was 89% of the device's time.

**Fix.** `RecentDates` remembers a device's latest date in each block of 16 entries, and passes over a block that holds nothing late enough. A block is remembered only if it is whole and all that device's messages in it could be read, so the answers are the same.

**Rejected.** Stopping at the device's first older message is simpler, but changes answers: two files that waited can both land behind the words that overtook them, and the first would hide those words from the second.

**Left.** Each answer still reads from the alert to the head. A block with an erased or locked message of that device is read again for each file.

**Test.** `ManyFilesTest` counts the entries read for 600 messages with 20 files: 10,501 before, under 1,200 now. It also compares the marks with their definition, on random dates, and that passed before the fix too.
