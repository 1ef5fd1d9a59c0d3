# `cluster restore --before` was never accepted

**Found by.** Two independent checks by models, of backups and of a recorded load. Every time was a usage error, the one in the option's own help too.

**Cause.** To start sooner, the launcher switched off picocli's converters for `java.time`. This option relied on one, and no test gave it to the launcher.

**Fix.** The switch is gone, and the option uses the same converter as the other times, with its clearer error. What that adds to a command's start was not measured.

**Test.** `EveryOptionIT` gives the real launcher a value for every option of every command, and every example in the manual. That shows only that they are understood.
`ChatTourIT`, `StaffTourIT`, `ServersTourIT` and `ToolsTourIT` run them, and fail if an option or an example is run by nothing. An example is run with its command and options, but with the test's values and without the shell around it.
Options that need a provider, TLS or a growing authority are left to the tests that have those. `chaos` itself, with `failover` and `maintenance`, and 28 options of `bench` are only parsed. Runs with those took over three minutes on a busy machine, so `ToolsTourIT` lists them. `--evidence` and `status --acknowledge` are given only a sound ward, and `enroll --again` and `devices --sign-in` only cases that they refuse.
