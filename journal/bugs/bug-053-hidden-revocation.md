# A relay could hide a revocation for a day

**Found by** its authors, who listed it as a limit. The witness only had to be down.

**Cause.** A device heard of revocations only from the relay and the witness, though it could reach the authority.

**Fix.** When its list is 20 minutes old and the relay does not renew it, a device fetches it from the authority (`ListFromAuthority`). A send under a list that is over an hour old first waits for that answer, for a few seconds.

**Test.** `HiddenRevocationTest`, whose case of what is left is expected to fail.

**Cost.** A new request to the authority, made once a minute by each device whose list stays old. While the authority is down, one send in each process waits up to about 4 s.

**Left.** If the device reaches neither the witness nor the authority, the 24 hours stand. It sees just what it would if the authority were down, and sending is promised for 24 hours then. A device whose clock is slow
by as much as the relay's list is old sees no reason to ask.
