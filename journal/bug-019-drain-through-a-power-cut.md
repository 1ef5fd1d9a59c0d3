# `cluster drain` ended with an error at a power cut

**Found by** a fault run. The drain itself went on, and finished.

**Cause.** The command gave up at the first status that no node answered.

**Fix.** Every command that watches the cluster keeps asking until its `--wait` is over.

**Test.** `RepairIT.aCommandThatWatchesTheClusterOutlastsAPowerCut`.

**Cost.** None.
