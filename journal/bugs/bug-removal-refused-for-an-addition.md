# A pipe's removal was refused for the addition beside it

**Found by** the full test suite. It came with [an earlier fix](bug-waiting-members-undid-a-later-change.md), and was never released.

**How it showed.** A `members` removed one person and added another, whom a rival removed at the same moment. It was an error, so the first person stayed.

**Cause.** The check for later changes refused the whole request if any part would undo one.

**Fix.** A request that removes someone is an error only if that removal would undo a later addition.

**Cost.** Its additions can undo a later change, as in 0.5.0 (`known-issues/waiting-members-undoes-a-removal.py`). Leaving them out would answer `saved` for half a request.

**Tests.** `PipeIT.aRemovalIsSavedWhetherOrNotARivalFirstRemovesWhomItAdds`, and `HeldUpIT.aRemovalIsNotRefusedForTheAdditionBesideIt`, which needs no race. Both failed first.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
