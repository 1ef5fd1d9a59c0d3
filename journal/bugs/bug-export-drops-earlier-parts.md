# An export by title left out all that came before a restore

**Found by** an independent check by a model.

**How it showed.** `export "Ward 7"` exited with 0, and `audit` called the file sound, though it held only the newest part. The page's export did the same.

**Cause.** A title names the newest part, and an export only went forward.

**Fix.** `exportWard` starts at the first part. If one cannot be had, the command says so and exits with 4. `audit` says when a file lacks any of a part that a later one continues, and `status` reports on every part.

**Test.** `RecordsAfterRestoreTest`.
