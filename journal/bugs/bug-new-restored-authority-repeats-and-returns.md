# After a restore, a repeated revocation counted from the repeat, and a returner stayed a leaver

**Found by.** An independent check by a model, on real processes.

**How it showed.** A thief's order from between the restore and the operator's repeat stood. Someone who had left and returned was a leaver for good if the first device to connect knew only of the leaving.

**Cause.** The witness dated the repeat as new. A return was heeded only if it came together with its departure.

**Fix.** `revoke --repeated` marks the record as handed back, so nobody dates it. A late return undoes a departure that was itself handed back. That would let in someone who has left again, so `sync` and `revoke --leaver` now sign a new departure for such a leaver, which no lost return matches.

**Test.** `RestoredAuthorityTest`, `SalvageTest` and `AuthorityCommandsTest`.

**Left.** Without the option nothing at the servers tells a repeat from a first revocation, and that test still fails as expected. What the departure did in between stays done: the returner is off their wards and rotas. A test of the rota is expected to fail.

**Designs, not tried.** When a device hands back the first revocation, witnesses and members have already agreed on a cut-off by the repeat. Undoing that needs a new signed record, which withdraws the dating.
Taking every revocation for a repeat in the week after a restore needs none. But it would mark honest messages "do not act on it", and an authority does not know that its disk was rolled back.
