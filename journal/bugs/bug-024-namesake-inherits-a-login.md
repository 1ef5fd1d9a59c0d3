# A namesake inherited a login

**Found by.** It was a known limit. An independent check by a model showed it on real processes.

**How it showed.** With no staff numbers in the list, a newcomer with a colleague's login and name read that colleague's chats.

**Cause.** Nothing else in a list tells the two apart. A column of numbers whose heading was not recognised was passed over in
silence, and names with different accents counted as one.

**Fix.** A list, or a row, without a number is refused unless the operator gives `--without-numbers`. Accents may be left out of a
name, but not changed.

**Test.** `AuthorityCommandsTest.aListWithoutStaffNumbersIsRefusedUnlessTheRiskIsAccepted` and
`WhoGetsInTest.namesWithOtherAccentsAreTwoPeopleButAccentsMayBeLeftOut`.

**Cost.** Scripts that give a list without numbers must add the column or the flag. With the flag the risk remains, as the check's script shows. It has no test, since such a list is the same, byte for byte, as one that invites the first person again.
