# A restart went on without the one witness that knew

**Found by** reading. It was a stated limit of [panels](../witness-panels.md).

**How it showed.** Two of three witnesses heard of a message. One of them lost its disk, the other was down, and the nodes were rolled back. They served, and could reuse the index.

**Cause.** A restart gave the third witness one second.

**Fix.** It hears its whole panel, however long that takes, and `cluster status` names who is missing. The model is safe with any one witness emptied, and is not under the old rule.

**Cost.** If most of a shard's nodes restart together while a witness is dead, the shard waits until that one is back or replaced. One node at a time still needs no third witness.

**Tests.** `WitnessRuleTest.oneOfAPanelOfThreeMayGoBackWithTheDisks`, `LostSiteTest`.
