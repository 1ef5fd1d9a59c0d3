# A fork shut members and the keeper out of what came before it

**Found by** an independent check by a model.

**How it showed.** Three orders were saved while the keeper was offline, and the ward then forked. The keeper never got them, a new phone got no key, and the alarm placed the difference too early.

**Cause.** Evidence froze a device wherever it stood, and ended all seeking and granting of keys. The alarm gave the device's own head for the disputed entry.

**Fix.** The device still fetches up to the disputed entry. Evidence does not say where the branches parted, so those entries are shown as disputed, and no program is told of them.
The other branch may have removed anyone, so a key goes only to the user's own devices, or to a member whom the successor keeps.

**Test.** `BeforeAForkTest`.
