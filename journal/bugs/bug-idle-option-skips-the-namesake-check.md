# An idle option, or a second sync, skipped the check for namesakes

**Found by** a review by a model, as a lead from reading. An independent check by a model showed both on real processes, where the newcomer read the colleague's chat.

**How it showed.** `invite jsmith --name "John Smith" --returning` gave a newcomer an invitation to a colleague's login, though the colleague had never left. So did `--renamed` and `--renumbered`.
A `sync` that named a row as not invited did invite it when it was run again.

**Cause.** Any of the three options turned the [check](bug-new-staff-numbers-half-used.md) off, even with nothing to confirm. The first `sync` bound the row's staff number to the login, and the second took that number as proof.

**Fix.** An option counts only if the invitation makes the change that it permits. A row that is not invited binds no number.

**Cost.** Repeating such an invitation needs `--same-person`, or the login's staff number.

**Left.** A login that has a device or an invitation [was mended later](bug-sync-believes-a-first-number.md).

A bare `invite LOGIN` stays open, and no fix keeps earlier programs working. They ask for an owner's second device in the same words, from the same directory, so whatever refuses one refuses the other.
To demand a name for every newcomer breaks them too, and a question at a terminal would stop a script that is run from one.
The manual itself has both: `invite trial1` for a newcomer, and `invite alice --qr` for a second device. The Java call alone could refuse, which would make `NamesakeTest` pass and leave the operator's command as it is, so that was not done.

**Tests.** In `ListSlipsTest`, `confirmingAChangeThatIsNotMade…` and `aSecondSync…`. Both failed first.
