# A log's file that a start had cut short could grow back

**Found by** `StoreCrashTest`, seed 1, once a start checked that the log of wraps has no gap or overlap.

**What happened.** A start cuts a log's last file back to the stored end, and syncs it. If it was killed between the two, the next start found the right size and synced nothing.
A later loss of power then undid the cut. By then another file followed, so the next snapshot failed its check, and a sound replica was set aside. Nothing was served wrongly.

**Fix.** A start syncs that file whether or not it had to cut it.
