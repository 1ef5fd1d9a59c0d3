# A reader of only the newest messages saw a withdrawn patient again

**Found by** `RecordsAgreeTest`, seed 2.

**How it showed.** A tagged order was withdrawn, and later corrected by citing the tagged version. Whoever read from the start saw no patient, as its author did. A reading that began after the withdrawal named the old patient.

**Cause.** Such a reader looks up the versions that a correction cites, and reads back only over what its author had not seen. So it found the tag, but not the withdrawal that ended it.

**Fix.** If completing a version would add an extension that its author left out, the reader goes back to the first version.
