# A pipe's tag that waited overwrote a later one

**Found by** an independent check by a model, on real processes.

**How it showed.** A `tag` for Bob waited in a pipe behind a slow file. Three seconds later another command tagged the bed as Zed's. Both were saved, Bob's last, and the pipe's next order went under Bob.

**Cause.** [The fix for sends](bug-pipe-request-counts-from-its-turn.md) noted what their author knew as the line was read. A tag still took the title as of its turn.

**Fix.** The pipe notes the title as it reads a `tag`, and answers with an error if the patient has changed by its turn, unless by an earlier line of that pipe.

**Tests.** `HeldUpIT.aTagDoesNotOverwriteOneThatWasMadeMeanwhile`, and `twoTagsThatWaitTogetherAreBothSaved` against a needless refusal. The first was not run without the fix, but two scripts of the same steps showed the bug before it.
