# A pipe's message to a user or a role that waited was not crossed

**Found by** an independent check by a model, as what [an earlier fix](bug-pipe-request-counts-from-its-turn.md) had left.

**How it showed.** An order to a `user` waited behind a file, while its author read a warning with a command. It landed as if she had written it after the warning.

**Cause.** Its sight was taken at its turn, since finding the conversation can need the relay, and can found one.

**Fix.** As the line is read, `PipeAddresses.held` finds the conversation that the device already holds, and the sight is taken there. If a request that waited then leads to any other, it has seen nothing.

**Tests.** `HeldUpIT.itCrossesThatHoweverItIsAddressed` and `itCrossesAChatThatBeganMeanwhile`, which failed first. The finder's script passes now.
