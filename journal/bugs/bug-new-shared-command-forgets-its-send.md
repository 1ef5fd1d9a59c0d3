# `send --shared` promised to keep trying

**Found by.** An independent check by a model, on real processes.

**How it showed.** In a short outage it exited with 4 and pointed to `outbox`, which said that every message was saved. The message never landed.

**Cause.** A sign-in on the command line keeps its store in memory, for one command, and the wording did not know.

**Fix.** Such a send is stopped and reported as of unknown fate, with the advice to read and write it anew. `outbox` and `--id` are refused there.

**Test.** `OutboxIT.aSharedPcKeepsNoOutboxAndSaysSo`. The wording in an outage was checked on real processes only.

**Cost.** `--shared` no longer takes `--id`, which it could not honour.
