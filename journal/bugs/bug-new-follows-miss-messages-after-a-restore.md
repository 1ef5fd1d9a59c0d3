# Follows missed messages after a restore

**Found by.** An independent check by a model, on real processes.

**How it showed.** `read --follow` never printed a message that was handed back after the ward had gone on. A stored position, given with a role or a title, skipped the successor's first messages.

**Cause.** `read` dropped the old part once it had a successor. A position was applied to the newest part.

**Fix.** Every part is followed for good. A position that names no part counts in the oldest, where it can repeat messages but skips none.

**Test.** `RestoreIT`.

**What went wrong.** At first `pipe` refused such a position, which left a restarted bot with nothing.

**Cost.** A program that keeps one position by name gets the successor's messages again at each start, until it names the part.
