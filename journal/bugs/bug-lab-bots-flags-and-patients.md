# The example bots dropped flags, and mishandled a tagged conversation

**Found by** the project's own review, and an independent check by a model.

| How it showed | Fix |
|---|---|
| Any flag but `critical` vanished, so `HH` was neither shown nor urgent | Both bots show it. Flags are compared only where both are recorded, or an upgrade would post old lines again. Never comparing them missed one that was raised |
| An answer about one bed was signed with the conversation's patient | It goes as a feed |
| A result was refused after the conversation was tagged anew, and not tried again | The bots send it again at once, and `hl7` answers AR |
| `LabResultsBot` stopped at a line that failed, and exited with 0 if nobody could read the ward | It goes on, and says so |

**Tests.** `ExampleBotsTest`, `LabResultsBotTest`.

## After an upgrade, `LabResultsBot` called posted results "not posted"

**Found by** an independent check by a model. Showing the flag changed a line's words but not its id, and another request under a used id had become an error. A result that had been erased took the same path.

**Fix.** The id follows from the whole line, so on that error the bot reports the id's own outcome. A result that 0.5.0 posted keeps its old words.

**Elsewhere,** by reading only: `lab_bot.py` repeats an old result with no flag, as it was sent, and `hl7` asks for the outcome first. A repeat gets the patient that the first send got.

**Test.** `LabResultsBotTest.aFlaggedResultThatTheLastReleasePosted…` failed without the fix. It sends 0.5.0's words under 0.5.0's id, and does not run that release.
