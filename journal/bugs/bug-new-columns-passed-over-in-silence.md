# Lists were read without the columns that mattered

**Found by.** An independent check by a model, on real processes.

**How it showed.** Staff marked *Enabled = False* read on, and one was invited. A rota's "Second login" was never called, and "ditto" made a role.

**Cause.** Every reader dropped the columns that it did not know, without a word. The rota's guard listed bad headings, and such a list has no end.

**Fix.** A rota lists the harmless headings, and refuses the rest. A staff list heeds a plain mark that someone has gone (`Departures`), refuses a doubtful one, and names every other column. A word for "the cell above" is refused.

**Test.** `ListSlipsTest` and `ExampleBotsTest.seatingRefusesASlip`.

**Second fix.** Naming a column was not enough: staff who were marked as gone in unknown words, or by an end date under an unknown heading, read on. Now an unknown column whose cells differ stops the list, until `--ignore-column` names it. That was first rejected, because an export has dozens of columns and a refused sync revokes no leaver. But the operator pays that once, and hears of it.

**Not taken.** Revoking on a past end date, or on a bare "Disabled": contracts are renewed, the word can describe a person, and a revocation cannot be undone.

**Cost.** A mark in unknown words under a harmless heading, such as the job title, passes. A merged cell and someone with no ward are the same bytes, so `seat_wards.py` refuses a list that looks grouped by ward, names each such row in any other, and takes the answer as `--empty-ward`.
