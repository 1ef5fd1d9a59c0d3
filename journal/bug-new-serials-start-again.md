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

**Wrong guess.** Ranking handovers by their dates needed no new field, but one wrong clock would have misdated every later one.

**Tests.** `RestoredAuthorityTest` and `SalvageTest`.

**Cost.** A new form of handover, and one more entry in the revocation list for each rota and policy. Only the newest lost handover comes back, so a role's record can have a gap.

**Left.** A restored authority whose clock is earlier than a lost order ranks that order above its own. Someone who left *and* returned after the backup is a leaver again, until invited with `--returning`, if
only devices remember it: they hold the departure, and nothing signed of the return. The simulation's authority still counts from 1.
