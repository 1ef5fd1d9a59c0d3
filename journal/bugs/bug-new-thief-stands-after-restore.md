# A thief's order stood after a restore, even for a member who knew of the revocation

**Found by.** An independent check by a model, of two fixes together.

**How it showed.** A phone was revoked after the backup, and Ben's device learned that. Every server was restored, the phone sent "give 500 mg", and Ben was shown it as good.

**Cause.** The witness took the handed-back revocation for a new one, and dated it then. Its word outranks a member's doubt.

**Fix.** The directory marks what was handed back, and the witness dates none of that. Each member goes by what it saw, as when the witness has lost its disk.

**Wrong guess.** The script passed once after nodes that had not heard of a revocation stopped vouching, and the bug was thought fixed. That run had only won a race.

**Test.** `RestoredAuthorityTest`.

**Cost.** That device's honest last messages are disowned if the witness has lost their dating and no member saw them arrive.

**Left.** A revocation that an operator repeats before any device hands it back counts from the repeat, since nothing at the servers says that there was an earlier one.
A witness that kept its disk goes by its first dating. Otherwise the two revocations are the same bytes, and the member who knew of the first has no signed word of when it was made, so others could not tell her from a member who lies.
A fix needs a date in each revocation, which is a new form of entry on every chain. Repeating it before the nodes start leaves the thief no time. `RestoredAuthorityTest` has the case, expected to fail.

**Still open, but no longer silent.** For a week after a restore notice, a plain `revoke` takes effect at once and then says that it counts only from now (`AuthorityCommandsTest`). That is a warning and no fix. Two fixes were weighed by reading, and neither was built:

| Fix | Why not |
|---|---|
| Refuse until the operator says whether it is a repeat | A stolen device must be shut out by the command as 0.5.0 gives it |
| Leave every revocation undated for some days after a notice | A notice says that shards were restored, not the directory, and a certificate bears no date. Any phone lost in those days would have its honest last messages disowned for offline readers. Nor does it cover the usual repeat, which comes before `cluster resume` gives a notice |
