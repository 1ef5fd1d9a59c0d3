# `cluster drain` ended with an error at a power cut

**Found by** a fault run. The drain itself went on, and finished.

**Cause.** The command gave up at the first status that no node answered.

**Fix.** Every command that watches the cluster keeps asking until its `--wait` is over. The audit after `bench --freeze-at` spent a timeout on the frozen node for each user, and now asks a silent node last. No test covers that part.

**Test.** `RepairIT.aCommandThatWatchesTheClusterOutlastsAPowerCut`.

**Cost.** None.
