# `cluster restore --before` was never accepted

**Found by.** Two independent checks by models, of backups and of a recorded load. Every time was a usage error, the one in the option's own help too.

**Cause.** To start sooner, the launcher switched off picocli's converters for `java.time`. This option relied on one, and no test gave it to the launcher.

**Fix.** The switch is gone, and the option uses the same converter as the other times, with its clearer error. What that adds to a command's start was not measured.

**Test.** `EveryOptionIT` gives the real launcher a value for every option of every command, and every example in the manual. It shows that they are understood, and runs none of them.
