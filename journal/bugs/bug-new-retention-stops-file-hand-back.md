# Erasing older messages stopped a kept file from being handed back

**Found by.** An independent check by a model, on real processes.

**How it showed.** A scan was sent after the backup, and its words were corrected. Retention erased the first version. After a restore the scan
was gone, although its sender was online and had it. Any order to erase did the same to every file that had been fetched before it.

**Cause.** A device left out every chunk that an order *might* have covered. It knew only the earliest index that the chunk's message could have.

**Fix.** For such chunks `LostFiles` goes through the messages that still stand, and hands back those that one of them cites.

**Tests.** `HandBackTest.aFileGoesBackThoughTheVersionThatFirstHadItIsErased` and `aReaderGivesAFileBackThoughOlderMessagesWereErasedSince`.
`theFileOfAnErasedMessageDoesNotGoBack` guards the other side.

**Cost.** After a restore, a device that has such chunks decrypts that ward's standing messages once. A chunk that a program cites without
an attachment leaves no trace in the message, so the old rule still applies to it.
