# After a restore, devices kept what was lost in place of what came next

**Found by.** An independent check by a model, on real processes.

**How it showed.** Every copy of the directory was restored from a backup. A role was listed again, but calls went to the lost rota. A new holder was told that she held it, and everyone else that
the last one did. A new keeper was never seated. A phone that had been off handed back an old departure, and someone who had returned was revoked for good.

**Cause.** Serials were counts, or the directory's length, so a restored authority used them again. A first rota or policy revoked nothing, so nothing voided it or started a hand-back. Handovers were never handed back.

**Fix.**

- A serial is the time, and above the last (`Serials`). That holds for policies, rotas, handovers, listings and departures.
- Each rota and policy puts a *supersession* into the revocation list, which voids all earlier ones, known or not. So a relay cannot pass a lost one off either.
- A device that holds more than a node tells it hands back its policy, rotas and handovers. The later stands. The authority no longer signs its own again to outrank a lost one.
- Only a person's latest departure counts, at the authority and in wards. One that is handed back is not signed a second time.

**A second find.** An independent check of this fix ordered, after the restore, just what the backup held. That changed nothing, so the lost order came back over it.
The directory now dates such an order, and signs it again only if a lost one turns up. Signing it at once would put an entry into every conversation.

**A third find,** from reading the code. The manual says to repeat lost revocations. Repeating a leaver took them off the backup's rota under a new date, which outranked a later rota that was lost, so calls went to the old people. The keeper went the same way.
Such a list now has the old serial plus the number of leavers (`SalvageTest`, seen to fail first).

**Returners.** Someone who left and came back after the backup was a leaver again, and lost even a phone that was enrolled after the restore. Devices held the departure, and nothing signed of the return.
A return is now in the revocation list too, under a name that no device acts on (`SalvageTest` and `RestoredAuthorityTest`, both seen to fail first).

**The two fixes together had a flaw,** which an independent check by a model found. We had reasoned that a lost leaver always comes off the held rota too, so that two lists could never share a serial. A returner does not come off.
Two rotas then stood, devices changed the members back and forth, and calls were missed. A device now hands back a rota that ties with the one it is told of, and the authority signs a later one with those who are on both (`Decreer.settleTie`).
`SalvageTest` has two cases, which failed first. No test has a device notice a tie by itself.

**Wrong guess.** Ranking handovers by their dates needed no new field, but one wrong clock would have misdated every later one.

**Tests.** `RestoredAuthorityTest` and `SalvageTest`.

**Cost.** A new form of handover, and one more entry in the revocation list for each rota and policy. Only the newest lost handover comes back, so a role's record can have a gap.

**Left.** A restored authority whose clock is earlier than a lost order ranks that order above its own. A returner is still a leaver again, until invited with `--returning`, if the first device to hand the departure back was off at the return.
Undoing that when the return arrives would let in someone who has left again since, because a `sync` orders nothing about a leaver. Ties to accounts, staff numbers and the listing of later spare keys are in the directory alone, so no copy is left to hand back. The simulation's authority still counts from 1.
