# The suite waited for a stranger's process

**Found by** an independent check by a model, which ran the suite on a busy machine. Five end-to-end tests waited 25 minutes, until they were killed.

**Cause.** `Process.onExit` goes by the id alone. Called for a process that ended long ago, it waits for whichever process has that id now, and with 32,768 ids a busy
machine comes round in minutes. `descendants` has the same fault, so a clean-up could have killed a stranger's children.

**Fix.** `cluster.Processes` waits on the `Process` itself, with a bound, and takes descendants only of a process that still runs. `ModuleRulesTest` keeps `onExit` out of the product.
`SlowCpu` signals only a handle that is alive. Each test has 15 minutes unless it says otherwise, and each test JVM an hour.

**Test.** `ProcessesTest` runs a JVM in a namespace of its own, where it can choose the next id, and gives an ended process's id to a stranger.

**Cost.** None to the product.
