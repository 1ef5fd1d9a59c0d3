# A gateway at ease was never suspected

**Found by** [switching takeovers for slowness off](../stalls-and-moves.md). Every stall of a gateway then cost 810 to 1,030 ms, which is the time to give up a link.

**Cause.** A gateway promises beats once it forwards 20 requests a second, and only requests that waited to share a packet were counted. Since `6f44d28b`, a gateway with time to spare writes each at once.
Devices that moved hid the fault, since word of them was counted. So the calmer a cluster, the longer a stall took to notice.

**Fix.** `forwardAtOnce` counts too. `SilentGatewayTest` fails without that.
