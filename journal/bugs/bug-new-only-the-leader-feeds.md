# A server heard of revocations only from the leading host

**Found by.** A fault run on real processes. A node that was cut off from the leading host alone heard of no revocation, and with an empty disk did not serve.
In another, the leader was frozen, and a device's send was saved 35 ms after its revocation had been confirmed.

**Cause.** Only the leader fed mirrors. And a new leader waited only for the mirrors that had found it already, so it confirmed a revocation as soon as the first had.
In 0.4.0 every server that was up was connected, and was waited for. No written guarantee covered the 35 ms, but it was weaker than before.

**Fix.** Any host passes a mirror's request to the leader, which keeps the mirror's place, and names an offset and a head that it has confirmed. So no fresh list can lack a confirmed revocation, as before.
Over 8 KiB of records come from the host's own file, and not over Raft's link. Feeding from that file alone would have been simpler, but the leader could not then wait for those mirrors.

A revocation also waits for each listed server until 2 s after the term began, or after its connection ended. That is the patience that 0.4.0 had with a silent one.

In six more runs with a frozen leader, the command took 2.0 to 2.5 s, and the device's last saved send began 152 to 250 ms before it ended. With a node down as well, nine failovers took 2.0 to 2.9 s.

**Tests.** `ThreeHostsTest.aServerThatCannotReachTheLeaderIsFedByAnotherHost`, `ReturningServerTest`.
