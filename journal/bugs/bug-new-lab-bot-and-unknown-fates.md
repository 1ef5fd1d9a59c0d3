# After a restore the example bot posted a result twice, or never answered

**Found by.** An independent check by a model, on real processes.

**How it showed.** A result of unknown fate was handed back, and posted again at the next start. An answer of unknown fate was never given.

**Cause.** The bot took a new id for a result without asking about the old one, and never took a new id for an answer.

**Fix.** At a start it first repeats a failed result's last id. An answer that expired, was voided or is of unknown fate is given again under the next id.

**Tests.** `ExampleBotsTest`.

**Cost.** An answer can come twice, and so can a result that is handed back only after the bot's next start.
