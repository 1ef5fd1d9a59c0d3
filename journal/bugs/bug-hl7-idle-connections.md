# Idle connections kept results out

**Found by** an independent check by a model. With 64 open, the listener closed every new one.

**Cause.** Nothing closed a connection that its sender had left behind.

**Fix.** The idlest gives way. [The design](../hl7-what-stands.md) has the rest.

**Test.** `MllpServerTest`.
