# A strict send through `pipe` landed over an unread "STOP"

**Found by.** An independent check by a model, on real processes.

**How it showed.** A bot read a question, "STOP" arrived in its unread input, and its strict answer was saved after that, unmarked.

**Cause.** Whatever had been written to the operating system's pipe counted as seen, at the time when the request was handled.

**Fix.** Only the program can say what it has taken in. `send` has a field `seen`. Without it, a reply has seen what was written up to its original, and any other send has seen nothing new. `Piped` holds the rule, and keeps what the program has said for each part of a restored conversation. `seen` reaches over entries that a `follow` does not give, such as a change of title, or a strict send could never follow one.

**Test.** `PipeIT.aLineThatWasOnlyWrittenToTheProgramIsNotSeen`.

**What was weighed, or went wrong.** Asking the system how much of the pipe is unread proves nothing, since programs read into buffers.

**Cost.** A bot that gives neither `seen` nor `reply` now has its messages marked as crossing, and its strict ones refused.
