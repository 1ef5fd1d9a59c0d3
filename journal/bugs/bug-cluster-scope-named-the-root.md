# The scope `cluster` could name the root key

**Found by** an independent check by a model. It certified a node called `@.root`, and revoked that. The root was then a key that nobody held, for good.

**Cause.** Reserved subjects turn a revocation into another record, and only logins of staff were checked for them.

**Fix.** Every certificate, listing and unlisted revocation has its subject checked. The limit of 100 certificates a name now counts each kind apart, since a scope could otherwise use up another's. A root that was already named in this way stays.

**Test.** `ScopesTest`, whose random requests within a scope must have no effect outside it.
