# An honest erasure was called a broken link after a restore

**Found by** the project's own tests, and kept as a known issue. An independent check by a model [found the fix](../arguments-that-were-checked.md).

**How it showed.** An admin's order to erase was saved, but his device reached no witness. A restore lost it, he was demoted in the successor, and his device then handed it back. New devices reported a broken link against an honest relay.

**Cause.** The witness's record of the part's length ended before the order, so it looked like a former admin's forgery.

**Fix.** At level 3 the leader lodges orders to erase [as it does holds](bug-unposted-removal-was-undone.md), and their receipts count towards that length. No node lodges a change below level 3, so no witness of 0.5.0 meets one.

**What that would have broken.** A lodged order has no grounds, and displaced a shorter one that had. If the backup lacked the author's promotion, the shard then obeyed neither. Such an order now displaces only those without grounds (`Ruling.displaces`). The first try changed only the witness, and its test still failed, since devices thin the list too.

**Tests.** Two in `UndatedEntriesTest`, both seen to fail. For them the simulated leader gives a witness what a real one lodges, with no receipt waiting for it. The alarm was not shown on real processes, which would need a witness that is a week old.

**Cost.** A batch with an order to erase waits for a second round trip to the witnesses. It was not measured.

**Left.** Below level 3 the alarm remains.
