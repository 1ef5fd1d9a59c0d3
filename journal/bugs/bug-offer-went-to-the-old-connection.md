# An offer went to a connection that its device had left

**Found by** [the races on noisy hosts](../stalls-and-moves.md). While devices moved, the last of 300 racers often took 1.4 to 2.1 s, where half had been saved in 0.1 to 0.6.

**Cause.** A device repeats its run on a new connection. The leader took that for a run that had crossed its offer, and said nothing, since the answer was surely on its way. The device then waited for its own timer, and all behind it for the offer's deadline.

**Fix.** A run crosses only an offer that went to the same connection. `ContentionTest` moves a sixth of 300 racers at ten moments of a race. At five of them some were never saved, and now all are within 150 ms of simulated time.
