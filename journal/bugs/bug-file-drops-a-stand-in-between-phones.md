# A rota file dropped a stand-in who was between phones

**Found by** an independent check by a model, on real processes, of [the fix for stand-ins](bug-stand-in-with-no-device-keeps-the-role.md).

**How it showed.** A stand-in's phone was revoked, and his backup held the role. A file with the same present shift and no row for him took him off the rota, so his new phone did not bring the role back.

**Cause.** The file kept only the present holder and backup.

**Fix.** It also keeps those whom the standing handover by hand named.

**Test.** `TimetableTest.aFileKeepsAStandInWhoIsBetweenPhones`, which failed first.
