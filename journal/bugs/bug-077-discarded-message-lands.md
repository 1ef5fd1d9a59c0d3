# A message that a shared PC called "Not sent" landed

**Found by.** An independent check by a model, in a browser.

**How it showed.** A message was sent while the network was cut. After an unlocking it was called not sent, and discarded. The old connection then delivered it.

**Cause.** `DoubtfulMessages` took its absence from the chain for a verdict, although the earlier sign-in could still write.

**Fix.** The new sign-in posts a void. A sign-in cannot write after a later one has, so the chain is searched again after that, and only then is the message called not sent. Until then the page says that it is checking.

**Test.** `CarryOverTest.aMessageIsCalledUnsentOnlyOnceTheChainBarsTheEarlierSignIn`. It shows the void; that a void bars an earlier sign-in is a rule of the chain.

**Cost.** One entry for each such message. Like any writing, it ends the same user's writing in that conversation at a PC where they signed in earlier, until they lock and unlock that one.
