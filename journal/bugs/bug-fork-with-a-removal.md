# A fork that removed a member went unflagged

**Found by** an independent check by a model, on real servers.

**How it showed.** On Ada's branch she removed Ben. On his, which was longer, his orders were saved. She stayed *behind* and he *unconfirmed*.

**Cause.** Only the holder of the longer chain can prove what it held at the shorter one's index. The witness keeps one list of seats for all branches, and told a removed user of no head at all.

**Fix.** A former member takes part in the exchange for the heads below their own. The notice of a removal carries its hash, so someone who is out on both branches sees that they differ.

That left 40 of 600 random forks flagged on one side only. The second cause: a device that found the evidence itself, in the witness's answer, froze without posting it. Now every way to a fork posts it, in one place.

Having the device fetch its removal's receipt was the first idea. It misses a branch whose only holder has left the ward there.

**Cost.** 34 bytes in a former member's notice, which 0.5.0 ignores. They learn when someone posts a head from before their removal.

**Test.** `AnyForkTest`: random messages, removals, leavings and additions on two branches, with no relay left. 33 of 200 seeds failed before, and none of 400 after.
Forty further seeds add a records keeper, holds, erasures, titles, changes of admins and revocations. Every seed checks that nobody is shown a text, or holds its key, unless they were a member on its branch then or later. Neither found a fault.
The keys of someone who is added again on one branch are not checked: they rightly get a key from before the fork, which the other branch may still use.
