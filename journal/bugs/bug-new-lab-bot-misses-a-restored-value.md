# The example bot missed a value that was put back

**Found by.** An independent check by a model, on real processes.

**How it showed.** A sample had two lines, for potassium and sodium. The potassium was amended and then put back, and the ward was left with the amendment.

**Cause.** The bot compared a sample's lines only with all that it had posted. Both lines were among those, and the last was the last posted.

**Fix.** It also keeps each sample's last listing. If a line has gone, it posts from the first that was not there before.

**Test.** `ExampleBotsTest.aResultThatComesBackBeforeAnotherOfItsSampleIsPosted`, which failed first.

**Cost.** A third file, `.listed`. An unchanged line after a changed one is still posted again, since the bot cannot tell another analyte from an amendment, which must come last (`anUnchangedLineAfterAChangedOneIsPostedOnce`, expected to fail).
