# A lost revocation that was repeated under another name stopped its user's wards

**Found by** a model that read [the fix for forgeries](bug-forgery-breaks-a-chain.md).

**How it showed.** A restore of every copy of the directory lost Ben's phone and its revocation. The operator repeated that with `--unlisted`, and another login. A ward that had yet to record it then saved nothing.

**Cause.** Devices and the authority told revocations apart by the certificate alone, so the first was never handed back. Devices still quoted it, and nodes turn away what their directory lacks.
A device that restarted would have kept only the repeat, which Ben's wards cannot record.

**Fix.** Both go by the certificate and its subject, so the directory and every device hold both.

**Test.** `RestoredAuthorityTest.aLostRevocationThatIsRepeatedUnderAnotherNameStillReachesItsUsersWards`.
