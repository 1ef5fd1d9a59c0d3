# A rota file that only added a backup unseated the stand-in

**Found by** an independent check by a model, on real processes.

**How it showed.** Sam took Ada's shift by hand. A file added a backup to that shift, and had no row for Sam. The role went back to Ada, Sam came off the rota, and the command did not name him.

**Cause.** Any difference in the present shift, its backup included, ended a handover by hand.

**Fix.** While someone stands in for the shift's holder, only a new holder or start ends that. The command names a stand-in whom the file differs from or takes off the rota.

**Cost.** The handover stands whole, so the file's backup is not called during it. The command says so. The stored handover does not say whether its backup was chosen or carried over, so the file cannot safely replace it.

**Tests.** `TimetableTest.aFileThatOnlyGivesThePresentShiftABackup…` and `PagerIT.aFileThatDiffersFromAStandInNamesHim`, which failed first. `TimetableTest.aFilesNewBackupReplaces…` keeps the case with no stand-in as it was.
