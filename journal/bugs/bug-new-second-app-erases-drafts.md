# A second app on one folder erased the first's drafts

**Found by** an independent check by a model.

**Cause.** `Unfinished` read its lists once, and wrote them back whole.

**Fix.** It changes only the one draft or waiting message in what is stored, and keeps every file that the stored lists name.

**Test.** `DraftRoutesTest.aSecondAppOnTheSameFolderErasesNoneOfTheFirstsDrafts`.

**Cost.** Each change reads the lists again. An app shows the other's newer drafts only after a restart.
