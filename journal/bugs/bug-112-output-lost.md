# Commands exited with 0 when their output was lost

**Found by.** An independent check by a model, on real processes.

**How it showed.** `spare-key` and `authority invite` wrote to a full disk and exited with 0. A failed `save` left a cut file under the wanted name.

**Cause.** Nothing asked the writer for its errors. `save` wrote in place.

**Fix.** `Main` checks the output after every command. `save` writes as `export` does, to a draft that is then moved.

**Test.** `MainTest.aCommandWhoseOutputIsLostDoesNotSucceed`. The cut file was checked on real processes only, with writes made to fail.

**Cost.** A saved file can be read only by its owner.
