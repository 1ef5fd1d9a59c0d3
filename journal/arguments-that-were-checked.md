# Which arguments against a fix held

A model that had not written them tried to refute the arguments that a known issue cannot be fixed. It only read, so each fix below is untried.

| Issue | Verdict | The fix that was overlooked |
|---|---|---|
| [A namesake who is invited by login](bug-new-staff-numbers-half-used.md) | Unsound | `invite` has two meanings. Refuse it for a used login with no number, unless the operator says that it is the same person |
| [An erasure that a lost hold forbade](what-a-restore-cannot-mend.md) | Unsound | Devices keep their copies for weeks. A restored part can stop serving at once, destroy only after those weeks, and serve again if the order is voided |
| A key whose only holder is revoked | Unsound | Witnesses can store an epoch's wraps before its receipt, as they do a removal, and delete those of revoked devices |
| A successor that a second restore displaced | Unsound | Show it as a marked part at a fixed place |
| A removal that rolled-back witnesses forgot | Unsound | A witness can sign that it has kept one, and the author's device hand that back. That is a new format |
| [Unsent text under a replaced spare key](bug-076-unsent-text-not-found.md) | Unsound, unless the user has no device | Seal it to the user's own devices too, or under the key of a conversation of one |
| A message that only an offline device holds | Declined for its cost, not impossible | Lodge the ciphertext with the witnesses |
| [A suspended tab](bug-013-suspended-tab.md) | Sound only for this store | A store with a fencing number, or a hidden tab that closes its handle while idle |
| A send of unknown fate | Sound that it cannot be refused | Readers could fold two entries with one id, so that it could be sent again |
