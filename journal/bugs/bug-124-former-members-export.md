# A former member's export audited as a broken link

**Found by** an independent check by a model. Messages had been erased after the member was removed.

**Cause.** The relay gives a former member no bodies, and cannot show them the order, which comes after their removal. The export wrote the bare entries, which no order in the file explains.

**Fix.** The export is refused, with the reason. An audit still calls a missing body a broken link, so a relay that strips one gains nothing.

**Test.** `IncompleteRecordsTest.aFormerMemberMakesNoExportThatWouldAuditAsABrokenLink`.

**Cost.** Such a device can make a transcript, but no export.
