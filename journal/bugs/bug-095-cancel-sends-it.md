# Cancelling by title sent the message

**Found by.** An independent check by a model, on real processes.

**How it showed.** A dose was typed during an outage. With the relay back, `outbox "Ward 7" --cancel` posted it, and said that it had already left.

**Cause.** The command opened the device online and caught up to resolve the title. The outbox emptied meanwhile. By id it was the same race, usually won.

**Fix.** `--cancel` opens the device offline, resolves the name from its disk, cancels, and only then connects. If the name leads to nothing pending while other conversations have something, it names those and never connects.

**Test.** `OutboxIT.cancellingByTitleSendsNothingFirst`.

**Cost.** `--cancel` does not know a title that the device has yet to hear of. Nothing can be pending under one.
