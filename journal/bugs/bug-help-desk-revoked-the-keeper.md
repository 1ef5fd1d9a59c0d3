# The help desk could revoke the records keeper's keys

**Found by** an independent check by a model. It did so by their ids. A held ward whose staff had left could then never be read.

**Cause.** The scope for revoking a certificate went by its kind alone.

**Fix.** One function gives the scope over a certificate from its kind and its subject, for certifying and for revoking.

**Test.** `ScopesTest`, whose random requests within a scope must have no effect outside it.
