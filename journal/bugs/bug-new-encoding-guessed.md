# A Polish rota made a second, garbled role

**Found by.** An independent check by a model, on real processes.

**How it showed.** A file in Windows-1250 was read with status 0. The real role kept its old rota.

**Cause.** `TextFiles` took whatever was not Unicode for Windows-1252. Nearly any bytes are valid in that.

**Fix.** It decodes strictly, in the encoding that a byte-order mark or `--encoding` gives, or else UTF-8, and names the line that fails. So do the examples.

**Test.** `ListSlipsTest.aListThatIsNotUnicodeIsReadOnlyOnceItsEncodingIsNamed`, and two in `ExampleBotsTest`.

**Cost.** A list in Windows-1252 needs the option, and a settings file must be Unicode.
