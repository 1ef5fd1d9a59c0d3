# "Reached a device" became "could not be woken"

**Found by.** An independent check by a model, on real processes.

**How it showed.** That followed a new key of the authority, while the reader's desktop showed the call.

**Cause.** The relay holds one read mark for each user. His came from a sign-in that the new key had ended, and his desktop never stored its own.

**Fix.** A device shares its marks again for this shift's calls after a new key, or a revocation of one of its user's devices.

**Test.** `WhoIsCalledTest.aDeviceSaysAgainThatItHasACallOnceTheOneThatSaidSoIsRevoked`.
