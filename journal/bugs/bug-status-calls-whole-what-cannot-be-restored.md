# The status called a backup whole that lacked part of its directory

**Found by** an independent check by a model. `restore` then restored nothing.

**Cause.** Nodes searched only the shards' backups, and a restore began by reading the directory.

**Fix.** `SharedSurvey` reads the map and the directory back as a restore would, reports a gap, and has them sent again. Nodes are restored without the directory, with status 4. As for a shard, a loss shows only at the next search.

**Cost.** One node reads the directory at each search.

**Test.** `SurveyTest.aLostPartOfTheDirectory…`.
