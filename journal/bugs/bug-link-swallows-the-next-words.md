# A link swallowed the Chinese that followed it

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** The link led to "heparin.pdf，然后…".

**Cause.** An address ended only at white space, and at a few ASCII signs.

**Fix.** It ends at all punctuation and symbols outside ASCII, and where a script without spaces follows an ending such as ".pdf". Other letters stay, since "/wiki/B型肝炎" is an address.

**Test.** `TextTest`.
