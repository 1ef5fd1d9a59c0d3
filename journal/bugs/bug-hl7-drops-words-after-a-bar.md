# A sloppy message lost a warning, a flag or its patient

**Found by.** An independent check by a model, on real processes.

**How it showed.** A bar that was not escaped cut a note short, or moved a critical flag out of its field. A line feed and a space before a PID gave its results to the patient before.

**Cause.** Fields that should be empty were not looked at, and a segment had to follow its line feed at once.

**Fix.** A note keeps all that follows it, unless that begins with a comment's type. A result whose later fields do not fit is also shown as it came, and is urgent if any could be a critical flag. A segment may be indented. A status in OBR-25 that is not understood, which was hidden, is shown too.

**Cost.** A local comment type is shown with its note.

**Test.** `OddReportsTest`, which failed first.
