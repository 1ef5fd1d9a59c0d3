# A late message lost its mark if anyone else had written

**Found by.** An independent check by a model, on real processes.

**How it showed.** "give X" waited on a phone, its author wrote "ignore that" at her desk, and a colleague wrote "lunch?". The page said only that "give X" was written before seeing "lunch?".

**Cause.** `Crossings` looked for its author's later words only if the message was not crossed.

**Fix.** `LastWords` keeps each device's last message, so a crossed message is checked too. The page quotes those words beside the others.

**Test.** `VersionsTest.theyAreMarkedThoughTheyAlsoCrossSomeoneElses`, which failed first.

**Cost.** Reading a crossed message may load up to 1,024 earlier entries, once for each reading. Later words that lie further back than that may go unnamed, and the message is then marked only as crossed.
