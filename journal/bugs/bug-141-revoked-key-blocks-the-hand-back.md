# Revoking a lost node's key blocked the hand-back

**Found by.** An independent check by a model, on real processes.

**How it showed.** The hosts were lost, certified again, and their old keys revoked. After the restore "stop dose" never came back, `read` exited with 0 without it, and a removed member read on.

**Cause.** A revoked key's receipts counted for nothing, whenever they had been signed. The gateway refused the hand-back, the witness forgot its heads, and devices ignored its removals and their own debts.

**Fix.** A closed shard takes entries under any authentic receipt. An open one still ignores a revoked key, which could otherwise freeze it. The witness takes nothing new under such a key, so devices believe the removals that it holds. It sets the highest head aside, and shows it again once a restore is announced.

**Test.** `RevokedNodeKeysTest`, of which all five failed first.

**Cost.** A receipt bears no date. So a thief who has the key, and a member who helps, can add that member's entries to a closed part, as a lying relay always could. Dating receipts would not help, since the thief chooses the date.
