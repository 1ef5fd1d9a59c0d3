# "I have reached them" was forgotten

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** The warning to phone came back in a new tab.

**Cause.** It was kept in `sessionStorage`.

**Fix.** The button sends the author's own acknowledgement, which readers already count as nobody's answer. So her other devices learn of it, and so does her next sign-in at a shared PC. A note on the device would have reached neither.

**Test.** `OrdersTest`.
