# A placeholder passed for a staff number, and a real one was not looked up

**Found by.** An independent check by a model, on real processes.

**How it showed.** Two John Smiths, both "N/A", were one person, and the second read the first's chat. A nurse whose login changed was revoked, though her number stayed.

**Cause.** Any cell that was not empty was a number, and numbers were compared only within one login.

**Fix.** `ListedNumbers` takes a number only if it has a digit other than 0, is neither rounded by a spreadsheet nor a row of nines, and stands for one name. A leaver whose number is still listed stops the sync until `--new-logins`. That looks at everyone listed, not only joiners, since the new login may have been invited earlier.

**Test.** `ListSlipsTest.aPlaceholderIsNoStaffNumber` and `aNewLoginMakesNoLeaverUntilThatIsConfirmed`.

**Not taken.** Renaming a login. Signed entries name members by it.

**Cost.** A staff number of letters alone needs `--without-numbers`. A filler that looks real, and that only one person has at a time, passes.

**Second fix.** With `--without-numbers`, a list still invited a namesake to a colleague's login. A row with no number now gets no invitation if its login has ever had a device. The test is `aListWithoutNumbersInvitesNobody…`.

**No fix is possible** for the rest. If an operator invites a login by name, or the provider vouches for one that has never signed in, a namesake's request has the same bytes as the owner's request for a second device. Refusing both would leave a hospital without numbers no way to replace a phone.
