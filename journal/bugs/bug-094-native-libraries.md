# Nothing started with a noexec temporary folder, and kills left libraries there

**Found by** an independent check by a model, on real processes. The errors pointed at a sound store, and each kill of a node left 17 MB behind.

**Cause.** Each library unpacked its native code into `java.io.tmpdir`, and deleted it only at an orderly exit.

**Fix.** `NativeFolder` gives each process a folder of its own there, or under `~/.cache/chainmail` if nothing can run from there. If neither will do, it says so. A process holds a lock in its folder, and deletes those whose locks are free.

**Test.** `NativeFolderTest`. A noexec mount needs a namespace, so only the script that found it covers that.

**Cost.** Each command lists the temporary folder once.
