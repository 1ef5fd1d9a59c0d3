# A new key stopped chat until all three hosts ran

**Seen.** After `authority replace-key`, with one of three hosts started, a send on real processes got no receipt in 120 s.

**Cause.** A node or witness that hears of a [succession](../key-succession.md) serves nobody until it has a TLS certificate of the new key. Any host told of the succession, but only a leader renews
certificates, and hosts that join afresh have none until all three run.

**Fix.** A host tells of it only while it, or a host that it reaches, acts as the authority. So the old key counts until then, as it does while all hosts are stopped. `ReplacingKeysIT` starts them one by one, and chats in between. `known-issues/old-key-counts-until-all-hosts-run.py` shows what that costs.

**Not chosen.** A lone host could renew certificates itself, which would shut the thief out sooner. But a host that is cut off cannot know that a server has been revoked, and would certify it for a year.

**Left.** If the authority loses its majority in the moment between a server's hearing and its renewal, that server waits for it. Its `/ready` says so.
