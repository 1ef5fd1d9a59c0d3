# A node's crash left a `cluster` command out of the operators' log

**Found by** a model that read `OperatorRequests`.

**Cause.** The node stored its report only after the command had ended. A change to the map can commit without it.

**Fix.** It stores the report as not confirmed before it runs the command, and replaces or deletes that afterwards. The next run reports whatever it finds.

**Cost.** One more synced write for each command. A node that cannot write runs the command all the same, so that a full one can be drained.

**Test.** `InterruptedActTest`.
