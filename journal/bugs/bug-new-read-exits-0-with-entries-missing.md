# `read` exited with 0 although an earlier part lacked entries

**Found by.** An independent check by a model, on real processes.

**Cause.** Only the newest part's state counted towards the exit status.

**Fix.** Each part that is printed counts: one that lacks entries, or could not catch up, gives 4.

**Test.** None in the suite. It was checked on real processes.

**Cost.** If entries are lost for good, reading that ward's whole history gives 4 for good. `--last` does not, once it stays within the newest part.
