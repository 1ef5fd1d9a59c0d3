# A stray quote in a short row revoked people who were on the list

**Found by.** An independent check by a model, of the fix for stray quotes.

**How it showed.** A row ended at `"see HR`, one cell short of the others, and a later cell ended in a quote. `sync --apply` exited with 0 and revoked the people between.
The same rule refused a valid list whose quoted address had as many commas as a row.

**Cause.** Swallowed rows were recognised by counting separators alone, and the first line had to be as wide as a row.

**Fix.** A line passes for a row if it is as wide as one and has a login in the login column. Whatever the widths, `sync` also refuses to revoke anyone whose login stands in that column inside a cell of several lines.

**Wrong guess.** The first fix refused valid lists, as an independent check found: an address whose last line began with "Leeds", and a leaver who was still named as the manager in such a row.
A short row that is closed on the very next line looks just like that address, so only the directory can tell them apart.

**Test.** `StaffListTest`.

**Cost.** A note of several lines that has a leaver's login on a line of its own must be edited. A swallowed *joiner* goes unnoticed if their row is narrower than all others, or is the one that closes a short row's quote.
