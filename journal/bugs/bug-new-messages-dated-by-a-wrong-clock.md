# Two ways in which a wrong clock dated a message

**Found by** an independent check by a model, on real processes with shifted clocks.

**How it showed.** On a computer that was 30 minutes fast, `send` dated messages 30 minutes ahead, with every server up.
And a message that waited through an outage, while a slow clock was set right, was dated an hour early. Dates also decide which of two devices' corrections stands.

**Cause.** A fast clock is corrected only by the authority's answer, and a command sealed its message before that came. A waiting message's time is by the clock as it then stood, but the error that was taken off it was that of the moment of sealing.

**Fix.** If the clock is over two minutes from the newest head, the authority is asked, and messages wait for a process's first answer, for up to 2 s. A send remembers the error at its writing, if that was known, and is dated by it if the clock has jumped since.

**Test.** `MessageDatesTest`. Five of its eight cases failed first.

**Left.** The error at writing is not stored, since that would change a format. If the clock is set while the device is off, what waits is misdated (`LongWaitsTest`, expected to fail).

**Cost.** Once the authority has been down for two minutes, and if it does not refuse connections, each command's first message takes 2 s more. Every send reads the clock twice more, which was not measured.
