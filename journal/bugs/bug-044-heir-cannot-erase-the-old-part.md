# Nobody could erase the old part once an heir ran the ward

**Found by.** A model that reviewed erasure after a restore.

**Cause.** The old shard obeyed only its own admins and those whom they had appointed. Any member can sign an heir's appointment, so that alone showed nothing.

**Fix.** The proof of an heir's order carries the changes of members before it. The shard follows them, and accepts the heir if every admin has gone: by the authority's word that they left the hospital, or by an admin's own entry.

**Test.** `RulingAfterRestoreTest.anHeirErasesTheOldPart`, and `LateErasureTest.aMemberWhoCallsHerselfHeirBesideAnAdminErasesNothing`.

**Cost.** A proof can leave out an appointment. So once all the old part's admins have gone, a lying relay and any of its members can strip its bodies with no alarm on a new device, which needed an admin before. Devices' own copies stay, since they obey only an order that they have verified on the chain.

**Second fix.** An independent check by a model, on real processes, found that an heir who was added after the restore could never erase the old part. The proof now follows whom its admins have added, and the departures of those too (`ProvenAdmins`). `RulingAfterRestoreTest.soDoesAnHeirWhoWasAddedAfterTheRestore` was seen to fail.
