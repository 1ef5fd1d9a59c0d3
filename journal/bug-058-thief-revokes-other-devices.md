# A thief with one device could revoke its owner's others

**Found by.** The authors, as a limit of the design.

**Cause.** Any of a user's devices could revoke any other, or retire a spare key, on its own word.

**Fix.** Both need a sign-in or an invitation. That is not used up, so it also enrols the replacement. A device can always revoke itself, or a retired spare key that another has replaced,
and a sign-in at a shared PC needs no more.

**Left.** An enrolment counts as a sign-in for the ten minutes that one lasts, against earlier devices and spare keys. That is how a user replaces a lost phone, in every release and in programs that follow the manual,
and nothing tells that user from a thief who takes the new phone in those minutes. The first fix allowed an hour, against any device. The thief can no longer cut off the owner's next device, which can revoke the stolen one.

**Tests.** `WhoGetsInTest`, `SharedPcTest`, `PeopleIT` and `ColleaguesTest`. `ThiefsRevocationTest` shows what is left.

**Cost.** An honest revocation takes one more step, and needs an operator where there is no provider.
