# `bench` called a change unfinished one second after its rehearsal

**Found by.** The suite, on a busy machine.

**How it showed.** `BenchCommandTest` failed with `unfinished_changes` in the rehearsal.

**Cause.** A rehearsal waited one second for stragglers, and a run 30. Since an unfinished change became a violation, that second was an assertion of speed.

**Fix.** A rehearsal waits as long as a run. Both end as soon as nothing is owed.

**Test.** `BenchCommandTest`, which showed it once. Nothing makes it show at will.

**Cost.** A rehearsal with stragglers takes longer.
