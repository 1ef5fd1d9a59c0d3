# Timetables passed as rotas

**Found by.** An independent check by a model, on real processes.

**How it showed.** Columns such as "Date from", "Week commencing" and "Backup login" were dropped without a word.

**Cause.** `RotaList` matched only whole headings, and few forms of date, at the start of a cell.

**Fix.** It matches each word of a heading, and dates and times anywhere in a cell.

**Not taken.** Refusing every other column, since real lists carry names and phone numbers.

**Test.** `RotaListTest`.

**Cost.** A harmless column such as "Last updated", which holds dates, must be removed.
