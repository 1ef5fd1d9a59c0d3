# A placeholder passed for a staff number, and a real one was not looked up

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two John Smiths, both "N/A", were one person, and the second read the first's chat. A nurse whose login changed was revoked, though her number stayed.

**Cause.** Any cell that was not empty was a number, and numbers were compared only within one login.

**Fix.** `ListedNumbers` takes a number only if it has a digit other than 0, is neither rounded by a spreadsheet nor a row of nines, and stands for one name. A leaver whose number is still listed stops the sync until `--new-logins`. That looks at everyone listed, not only joiners, since the new login may have been invited earlier.

**Test.** `ListSlipsTest.aPlaceholderIsNoStaffNumber` and `aNewLoginMakesNoLeaverUntilThatIsConfirmed`.

**Not taken.** Renaming a login. Signed entries name members by it.

**Cost.** A staff number of letters alone needs `--without-numbers`. A filler that looks real, and that only one person has at a time, passes.

**Second fix.** With `--without-numbers`, a list still invited a namesake to a colleague's login. A row with no number now gets no invitation if its login has ever had a device. The test is `aListWithoutNumbersInvitesNobody…`.

**Third fix.** It was argued that no more could be done, since a namesake's invitation is asked for in the same words as the owner's second. An independent check by a model saw that the operator can be asked which it is.
`invite` now refuses a known login unless its own staff number comes with it, or `--same-person`. That covers a login with no device, which may have been written to, and a first number for a login that had none. A list skips such rows.
The command checks this, from the directory, so it holds against an authority of 0.5.0 too. The tests are `NamesakeTest` and `ListSlipsTest.aKnownLogin…` and `aListInvitesNobody…`.

At first it refused the login by itself too. That broke the manual's own `invite alice --qr`, and every script that enrols a second device. A help desk would also have learned to add `--same-person` each time, which defeats it.
So a login with no name or number still asks for its owner's further device, and the command says whose that is. A newcomer who is invited with no name is thus not caught, which `NamesakeTest` shows.

**Cost.** Where there are no numbers, repeating a named invitation or a list takes one more option.

**Left.** `sync` believed the first number that a list gave a login, which [was mended later](bug-sync-believes-a-first-number.md). The provider's word is taken for a login that has never signed in. `enroll USER`, for a cluster on the same computer, enrols as whoever it names.
