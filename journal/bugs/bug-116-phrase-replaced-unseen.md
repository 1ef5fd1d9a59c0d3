# A phrase was replaced by one that nobody had seen

**Found by** an independent check by a model, which ended `spare-key` while the relay did not answer. A later command finished the job, and destroyed the phrase that the user held.

**Cause.** The command printed the phrase last, but the job that replaces earlier keys was stored first.

**Fix.** Adding a key has two halves. `certify` lists it, the command prints it, and only then does `adopt` store the job. With `--json`, whose one line also holds the counts, the key is stocked
before that line and adopted after it. A job that 0.3.0 left is dropped, since its phrase may never have been shown.

**Test.** `LostPhonesTest.aKeyThatIsNotAdoptedReplacesNothing`.

**Cost.** A command that is ended before it prints leaves a listed key that nobody holds. It replaces nothing, and can be revoked.
