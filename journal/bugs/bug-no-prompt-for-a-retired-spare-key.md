# Nobody was asked for a new spare key after the authority's key was replaced

**Found by** an independent check by a model, in Chromium. The only sign was inside *You and your devices*.

**Cause.** The page looked for a retired key only after its own user had revoked or recovered.

**Fix.** A device that adopts a succession, and knew of a spare key, gives a notice. The page's leads to *Replace my spare key*. Nothing asks the authority for it.

**Test.** `ReplacedKeyTest`.

**At a shared PC** a retired phrase was still refused with no way forward, as a later review found. The refusal now says where to make a new key (`SharedPcTest`, seen to fail without that). The PC also locked with no reason given, since the worker that learnt of the revocation then ended. It now tells its tab first, and the locked screen says so until the next sign-in (`ReplacedKeyTest`, seen to fail without that).
