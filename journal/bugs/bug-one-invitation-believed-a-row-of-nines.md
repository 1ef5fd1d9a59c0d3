# A single invitation took 99999 for a staff number

**Found by.** An independent check by a model, as a lead. A test then showed it.

**How it showed.** `invite jsmith --staff-number 99999` was accepted, though a list refuses that filler. Given again for a namesake, it would pass as proof of the same person.

**Cause.** The rule for nines needs the other numbers, so it stood only in `ListedNumbers`.

**Fix.** `invite` applies it too, with the directory's numbers: a row of nines is real only if someone has the number before it.

**Test.** `ListSlipsTest.aRowOfNinesIsNoStaffNumberForOnePersonEither`.

**Cost.** Someone whose number really is 99999, where nobody has 99998, needs `--without-numbers`.
