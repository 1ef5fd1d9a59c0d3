# A leader that knew of a revocation still took the device's messages

**Found by** the simulation (seed 5005635).

**How it showed.** A revoked phone sent a message when every member already knew of the revocation. It was saved, and shown to all as good.

**Cause.** Only gateways checked for revocations, and the phone had found one that had yet to hear. The other nodes then vouched for the message, since they tell the witness their heads again a second later, for what was on its way.
A gateway that was cut off from the authority would have served the phone for as long as that lasted.

**Fix.** A shard's leader also serves no device that it knows to be revoked. It says "unavailable", since only a gateway ends a connection.

**Test.** `FoundBySimulationTest.aLeaderTakesNothingFromARevokedDeviceThroughAGatewayThatHasNotHeard`, which failed first.

**Cost.** One lookup in a hash table for each request, at the leader.

**Left.** What a gateway and a leader take before either has heard can still stand, within the [witness's 8 s](../../docs/roster.md#revoked-devices).
