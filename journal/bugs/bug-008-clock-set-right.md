# A clock that was set right kept its correction

**Found by** the simulation, in seed 5003574 of 0.3.0. The device took its list of revocations for old, and let a founding expire.

**Cause.** `AuthorityClock` lowers its lag only on the authority's word, and the authority was out of reach.

**Fix.** When the clock jumps by just its lag, against the monotonic clock, the lag is dropped. Other jumps are left alone, since a phone that slept looks the same, and taking its sleep off the lag would let an old list pass.
A clock that is set right while the device is not running still keeps its lag until the authority answers, which errs towards waiting.

**Test.** `ClockSetRightTest`.

**Cost.** None.
