# Undo brought back a withdrawn dose

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** Ctrl+Z, pressed too often in the next message, put "morphine 50 mg" in the box, ready to send.

**Cause.** One textarea served every draft, and setting its value does not clear a browser's undo history.

**Fix.** Any text that the user did not type there gets a new textarea, which takes over the focus in the same draw.

**Rejected.** Refusing Undo once the text equals what the draft began as. That also refuses it after "select all, delete".

**Test.** `ComposerTest`.
