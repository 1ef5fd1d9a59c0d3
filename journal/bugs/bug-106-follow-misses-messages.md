# A `follow` ended in an outage, or skipped messages

**Found by.** An independent check by a model, on real processes.

**How it showed.** A node died while a bot's `follow` fetched history, and the `follow` ended with an error. In Java, a reader that threw once was given 1, 2, 3, 101.

**Cause.** A read of history fails at any instant offline, and `Playback` passed that on. `Timeline` gave up to 1,024 messages in one effect.

**Fix.** `Playback` asks again while it follows, moves its position only past what it has printed, and warns if that lasts. Each message is an effect of its own. `read --last` counts what it was given, so a short page no longer shortens its output. A `follow` warns when its user is no longer a member.

**Test.** `FailingListenerTest.aReaderThatThrowsOnOneMessageIsGivenTheRest`, and `PipeIT.anOutageEndsNoFollowAndFailsNoSend`.

**Cost.** One small object for each message that a Java `follow` gives.
