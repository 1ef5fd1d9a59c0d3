# `seat_wards.py` removed people for a slip in the list

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two stray quotes, a row with another separator, or "ward 7" for "Ward 7" took people out of their ward, with status 0.

**Cause.** Each slip hid a row or moved it to a new ward, and whoever has no row is removed.

**Fix.** The list is refused if a quoted cell seems to hold other rows, a row lacks its login or ward cell, or two wards differ only in case. The next check still removed people with merged or empty cells, so a half-empty row is refused too if it could be that of someone who would be removed.

**Test.** `SeatingIT.theExampleRemovesNobodyForASlipInTheList`.

**Cost.** A note of several lines is refused if a later line holds the separator. A ward that is misspelt in another way is still taken for a new one.
