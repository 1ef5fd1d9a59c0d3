# A retired spare key could not be revoked

**Found by.** An independent check by a model, on real processes.

**How it showed.** `revoke --certificate` did not find the id that `list` showed.

**Cause.** The command looked only among unrevoked certificates. For the same reason it could not be repeated.

**Fix.** It looks among all that the directory has listed for that name. A whole id also revokes a certificate that the directory
has lost.

**Test.** `AuthorityCommandsTest`: `aSpareKeyCanBeRevokedAfterItsPhoneAndAnyRevocationRepeated` and
`aCertificateThatTheDirectoryLostIsRevokedByItsWholeId`.

**Cost.** Two new fields in the authority's protocol.
