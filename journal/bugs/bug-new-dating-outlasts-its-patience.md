# A ward waited 5.5 s for a dating that it had 3 s of patience for

**Found by.** Simulation seed 106, under a change that was never landed.

**How it showed.** An entry landed 0.3 s after its device's revocation. Every member's sends in that ward then waited for 5.5 s, with no fault.

**Cause.** The witness keeps a dating open for 8 s. A device gives up after 3 s, but only looks at the time when an answer comes, and its questions were ever further apart: at 2.6 s, and then at 5.5 s.

**Fix.** The next question is asked when the patience ends. The same seed, on the same commit, then waited for 3.2 s.

**Wrong guess.** The change that exposed it was blamed. It had only shifted the timing.

**Test.** `DatingPatienceTest`.

**Cost.** One more question to the witness, at most.
