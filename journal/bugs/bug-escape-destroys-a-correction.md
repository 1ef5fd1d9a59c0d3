# Escape destroyed a typed correction

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** Neither Ctrl+Z nor Correct brought it back.

**Cause.** Escape did what the Cancel button does.

**Fix.** It sets the correction aside, like any other draft.

**Test.** `ComposerTest`.
