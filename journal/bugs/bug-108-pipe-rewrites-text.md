# `pipe` posted other text than it was given

**Found by.** An independent check by a model, on real processes.

**How it showed.** `"text":0.0005` was posted as "5.0E-4", 2.50 as "2.5", and half a surrogate pair as "?".

**Cause.** Jackson turns numbers into strings by default, and `String.getBytes` replaces what it cannot encode.

**Fix.** Words must be JSON strings. A field given twice, or an empty string for an index, is an error too. `Payload.utf8` refuses half a character, for every program.

**Test.** `PipeIT.textIsPostedAsGivenOrNotAtAllAndABadLineStopsNothing`.

**Cost.** A program that gave a number as `text` must quote it. A text is decoded once more as it is sent.
