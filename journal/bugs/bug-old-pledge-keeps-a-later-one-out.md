# An old pledge kept a later one out

**Found by** `TwoOwnersTest`, when another change altered which of two feeds arrived first.

**What happened.** A witness with a new disk is filled by the other owner, and by any former one. It kept whichever copy of a device's pledge came first.
If that was the former owner's, the device's last messages could no longer be dated by their pledge.

**Fix.** A copied pledge replaces one that reaches less far. **Test:** `TwoOwnersTest.aFormerOwnersOldPledgeKeepsNoLaterOneOut`.
