# Three faults of withdrawals on the page

**Found by** an independent check by a model, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| An enlarged photo stayed after it was withdrawn | The dialog never looked at its message again | It follows the message, as a quotation does, and closes |
| Withdrawing a struck-out dose took the right one too, unannounced | The question named only the version that was pressed | It quotes the correction that goes too |
| After a restore, "withdrew #1" pointed at a valid order | Numbers start again, and only corrections said so | One function words such numbers |

**Tests.** `QuotingTest`, and `RestoredPageTest` for the last.
