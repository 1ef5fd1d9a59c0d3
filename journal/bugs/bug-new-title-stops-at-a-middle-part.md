# After two restores a newcomer's ward could stay untitled

**Found by** `TitleAfterRestoreTest.theTitleOutlastsAFounderWhoLacksItsKey`, when an unrelated fix changed its timing. It had passed by luck: of 40 seeds it failed 18.

**Cause.** A successor whose founder could not read the title takes it from the part before, whenever it is woken. If the key reached the first part after the second had last been woken, the title went no further.

**Fix.** The newest part, which brings the key, passes the title through each part in between.

**Test.** The same, with its seed unchanged. It also passed with each of those 40.

**Cost.** None.
