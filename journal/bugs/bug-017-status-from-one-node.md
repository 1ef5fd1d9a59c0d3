# `cluster status` gave a cut-off node's view as the cluster's

**Found by** a fault run. It said that every gateway was down while sends were being saved.

**Cause.** The first node that answered was believed.

**Fix.** If that node finds the cluster unavailable and cannot reach every node, up to eight others are asked at once, and the one that sees most is believed.

**Test.** `RepairIT.statusIsNotTakenFromANodeThatIsCutOff`.

**Cost.** Up to 3 s more for a status of a cluster that is unavailable.
