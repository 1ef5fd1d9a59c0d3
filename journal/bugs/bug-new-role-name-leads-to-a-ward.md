# A call to a role went to a ward with the same title

**Found by.** An independent check by a model, on real processes.

**How it showed.** A nurse had read a ward titled "Outreach team". `send "Outreach team" --urgent` went there with status 0, although she had called that role by name before.

**Cause.** A title that the user had read or written under won, and a role was looked for only otherwise.

**Fix.** A command that writes refuses a name that is both, and lists the two ids, if the user has a conversation with that role. An urgent message also asks whether there is such a role, and starts that conversation so as to have an id to offer.

**What went wrong.** The first fix also refused a repeat under `--id`, and said that nothing was sent, while the first send had landed. A repeat now skips the check.

**Test.** `SeatingIT.aNameThatIsBothATitleAndARoleLeadsToNeither`.

**Cost.** An urgent send by title waits for one more answer, for up to 5 s. A first message that is not urgent, or is written offline, still goes by the title.
