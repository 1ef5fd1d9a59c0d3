# A thief with one device could revoke its owner's others

**Found by.** The authors, as a limit of the design.

**Cause.** Any of a user's devices could revoke any other, or retire a spare key, on its own word.

**Fix.** Both need a sign-in or an invitation. That is not used up, so it also enrols the replacement. A device can always revoke itself, or a retired spare key that another has replaced,
and a sign-in at a shared PC needs no more.

**Two fixes fell short.** They let an enrolment count as a sign-in, first for an hour and then for ten minutes, so that replacing a lost phone took one step.
Nothing tells that user from a thief who takes the new phone in those minutes, so the exception is gone.

**Tests.** `WhoGetsInTest`, `SharedPcTest`, `PeopleIT` and `ColleaguesTest`. `ThiefsRevocationTest` has the new phone.

**Cost.** An honest revocation takes one more step, and needs an operator where there is no provider.
