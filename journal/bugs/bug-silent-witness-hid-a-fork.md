# The devices of a silent witness flagged no fork for half a minute

**Found by** the project's own tests, and kept as a known issue.

**How it showed.** A witness with 40,000 devices lost its power. The last of them dialled another after 30 s, and a fork is promised to be flagged in 15.

**Cause.** They [left at 1,000 a second](../losing-a-witness.md), which is what one witness could take. But they go to all the others, and a witness that is killed has always lost its devices within 5 s.

**Fix.** A silent one's devices leave over those same 5 s, after the 7 that show it to be silent. A witness shakes hands on up to eight cores, and not on two.

**Not chosen:** a spare connection to a second witness. It would double every witness's sockets, and so halve the devices that fit in its limit on open files.

**Cost.** When a site falls silent, its witnesses' devices come in 5 s and not in 23, while the relay is recovering too. That was not timed at full size.

**What it rests on.** A handshake takes 2 ms, so the other witnesses need a core for every 4,000 devices that come. [Sizing](../../docs/sizing.md) says so.

**On real processes** one of two witnesses was frozen, once at each size, on a machine with five to ten times more work than cores. Of 700 devices, all had moved after 14 s. Of 8,700, under half had after 15 s, and one change of members took 81 s, which was not traced. The generator ran 10 s late there. **So the 15 s are not shown for a large crowd.**

**Test.** `SilentWitnessTest.soAreAllTheDevicesOfAFullOne`, which was expected to fail. A handshake costs nothing there.
