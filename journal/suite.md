# One queue for all tests

**Problem.** The suite took 23 to 25 minutes on 32 cores. Maven ends a module's tests before it builds the next, so six JVMs worked through `consensus`, `relay`, `lab` and `cli` in turn.

**Options.**

- *Move every heavy test to one last module.* Not tried. It would move some 250 classes away from the packages whose insides they use, and Surefire would still run the other modules first.
- *One module that scans the others' test jars.* Not tried. Tests would share one class path and one working folder, and three modules have JUnit settings of their own.
- *Build once, and run all classes from one queue.* Chosen. It is about 400 lines on JUnit's launcher, and no test moved. Being the gate for all others, it has a test for each way to fail: an assertion, a set-up, a tear-down, a property, a dead JVM, a missing class and an empty one.

**What each step gave.** The machine was shared during all but the last run, so wall times say little, and the steps were not timed alone. Processor time is from sampling the suite's processes.

| Step | Tests | At once | Other load | Wall |
|---|---|---|---|---|
| The queue, with the checks beside it | 2,794 | 14 | About half the cores | 16:47 |
| Servers and commands without the optimising compiler; one tuning for all | 3,055 | 16 | Over half | 21:38 |
| Maven without it too | 3,112 | 24 | Light | 10:37 |
| The last release built before the tests | 3,147 | 24 | Some | 12:08 |
| The same, with more tests | 3,161 | 24 | Almost none | 12:35 |
| Still more | 3,447 | 24 | Light | 12:03 |
| Fewer at once, so that tests are less starved | 3,534 | 18 | Light | 12:36 |
| One for every two cores | 3,542 | 16 | Some | 14:13 |

The first run showed that the suite is bound by the processor: about 17,000 s, of which 9,200 went to 1,000 servers that live for seconds. Measured by itself, starting a node took 6.1 to 7.4 s of
processor time, and 3.7 to 4.2 with `-XX:TieredStopAtLevel=1` and fewer threads. Sixteen `up` commands each tuned the start-up of commands, so that now takes a lock.

**Tried and left.** A start-up cache for the servers saves 1 to 1.5 s more each, under a tenth of the total. It needs a training run before the first test, and the release's jar on the tests' class path. It is the next step, since the suite is still over 12 minutes.
Another is to start the tests that need no page while that compiles: the build takes nearly two minutes, on few cores.

**What failed.** The tests of upgrades first built the last release themselves, which took over three minutes beside a full queue, and timed out. It is now built beside this one.

**The page's compiler.** It is the longest step of the build, and the tests wait for it. With Java's optimising compiler and the parallel collector it took 59 s, against 86 s without, side by side on a shared machine, once. That costs 33 s more of
processor time, on cores that are idle then.
