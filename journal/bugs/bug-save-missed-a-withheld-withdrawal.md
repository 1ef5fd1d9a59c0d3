# `save` wrote a file whose withdrawal the relay withheld

**Found by** a model, with a second copy of the relay.

**Cause.** `read`, `export` and `records extract` held the ward against the witness, and `save` only caught up with the relay. Extracts had their own copy of that check.

**Fix.** All of them go through `WardCheck`. `save` writes nothing while the newest part lacks entries. A part from before a restore can lack some for ever, so there it writes the file and exits with 4.

**Test.** `WithheldWithdrawalTest`, seen to fail.

**Cost.** One exchange with the witness. The page fetches files as before: its device checks the witness every few seconds, and shows a warning.
