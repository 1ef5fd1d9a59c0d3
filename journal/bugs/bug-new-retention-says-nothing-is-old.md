# `erase --keep-days` said that nothing was old when it could not look

**Found by.** An independent check by a model, on real processes.

**How it showed.** A retention bot with no key, or one that was added after a restore, got "No message is that old" and exit status 0.

**Cause.** A message without a key, and a part that the device lacks, both counted as nothing to erase.

**Fix.** It orders what it can, says what it could not look at, and exits with 4.

**Test.** `OutboxIT.aNewDeviceNeitherListsWhatItsUserLeftNorDatesWhatItCannotRead`.

**Cost.** None.
