# A phone that lost its signal with the page open was not woken

**Found by.** An independent check by a model, on real processes.

**How it showed.** A message that landed before the connection was found dead was never pushed.

**Cause.** A phone that was watching was owed nothing, and that was decided once, as the message landed.

**Fix.** `Sleepers` notes when it last spared a phone, and a phone says again that it is watching 2 s after a message. If its watch ends and it has not said so since, it is owed a push.

**Wrong guess.** That its pings would do. An idle device sends none while the node's beats come, and those that it wrote with no signal arrive after the message.

**Cost.** That frame, every 2 s at most. A page that is closed without a word within two seconds of a message gets a needless push.

**Test.** `QuietPhonesTest.aPhoneThatLostItsSignalInUseIsWokenOnlyForWhatCameAfterThat`.
