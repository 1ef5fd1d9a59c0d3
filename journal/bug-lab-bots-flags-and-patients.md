# The example bots dropped flags, and mishandled a tagged conversation

**Found by** the project's own review, and an independent check by a model.

| How it showed | Fix |
|---|---|
| Any flag but `critical` vanished, so `HH` was neither shown nor urgent | Both bots show it. Flags are compared only where both are recorded, or an upgrade would post old lines again. Never comparing them missed one that was raised |
| An answer about one bed was signed with the conversation's patient | It goes as a feed |
| A result was refused after the conversation was tagged anew, and not tried again | The bots send it again at once, and `hl7` answers AR |
| `LabResultsBot` stopped at a line that failed, and exited with 0 if nobody could read the ward | It goes on, and says so |

**Tests.** `ExampleBotsTest`, `LabResultsBotTest`.
