# A server that moved locked people out

**Found by.** An independent check by a model, on real processes.

**How it showed.** After the provider's issuer changed, everyone who had signed in was refused, with nothing in the log. After the authority moved, nginx dialled its old address until it was reloaded.

**Cause.** An account's digest covers its issuer, which was not recorded. An `upstream` block looks its name up once.

**Fix.** Each tie records its issuer, so the authority warns as it starts. `moved_from` or `replaces` carries the ties over at each person's next sign-in. nginx gets a `resolver`, and names in its map.

**Test.** `ProviderTest` and `SampleProxyTest`.

**Not taken.** Carrying ties over unasked. Subject 17 at one provider is not subject 17 at another.

**Cost.** A tie from 0.4.0 has no issuer until its next sign-in, so with only those the warning comes at the first refusal. nginx must be told its nameserver.
