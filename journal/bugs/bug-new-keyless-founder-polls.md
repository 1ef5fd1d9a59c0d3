# A device with no key asked the witness every second or so

**Found by.** The simulation of 0.4.0, seed 8004226.

**Cause.** Before it founds a successor, a device asks whether the witness knows of one. With no key to the old part it cannot read the title, so it founded none,
and asked again after a fixed second. The first guess was `OldChainExaminer`, which has the same pause. The trace showed the witness answering each time, and that one repeats only when it does not.

**Fix.** `Restoration` backs off to a minute while the key is missing, and goes on as soon as it comes. The examiner backs off too, unless a send waits.

**Test.** `LostKeyTest`.
