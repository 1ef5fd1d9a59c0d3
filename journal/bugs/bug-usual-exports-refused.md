# Usual staff exports were refused

**Found by** an independent check by a model.

**How it showed.** `authority sync` refused exports of Active Directory and of personnel systems until `--ignore-column` named UserPrincipalName, Position Title, FTE and the like.

**Cause.** [An earlier fix](bug-new-columns-passed-over-in-silence.md) stops a list at any unknown column whose cells differ, and knew too few harmless headings.

**Fix.** `Departures` knows the usual headings for identifiers, addresses, posts and hours. A cell such as "Resigned" under one of them still stops the list. An FTE of 0 does not, since bank staff have that too. DistinguishedName and Description still need the option, because leavers are often marked only by a move to another unit or by a note.

**Test.** `ListSlipsTest.ofAUsualExportOnlyAColumnThatCanMarkALeaverStopsTheList`.
