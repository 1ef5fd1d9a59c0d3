# Other capitals and an idle option skipped the check for namesakes

**Found by** an independent check by a model, on real processes, of [the fix for idle options](bug-idle-option-skips-the-namesake-check.md).

**How it showed.** `invite jsmith --name "John SMITH" --renamed` gave a newcomer an invitation to John Smith's login.

**Cause.** The command took any other spelling for a new name, which `--renamed` confirmed. The authority took it for the same name.

**Fix.** The command compares names as the authority does.

**Test.** `ListSlipsTest.norDoesConfirmingANameThatOnlyLooksDifferent`, which failed first.
