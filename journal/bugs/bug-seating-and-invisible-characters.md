# An invisible character took people out of their ward

**Found by.** The project's own review, and an independent check by a model on real processes.

**How it showed.** `seat_wards.py` took a ward with a zero-width space, or an accent that was stored otherwise, for a new one, and removed its people from the real one. A cell that could be no login had its person removed, and nobody added.

**Cause.** Titles were compared only without case, and logins were not checked.

**Fix.** Such titles are one ward, and a list that spells one in two ways, or has an impossible login, is refused before anything is sent.

**Cost.** None.

**Tests.** In `ExampleBotsTest`, `seatingKnowsAWardWhoseAccentIsStoredOtherwise` and `seatingChangesNothingIfACellCannotBeALogin`.
