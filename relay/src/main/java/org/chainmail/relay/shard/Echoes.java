package org.chainmail.relay.shard;

import org.chainmail.relay.credit.Grants;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;

/** Answers gateways' probes, and so grants them credit. Thread-safe. */
final class Echoes {
  private final int shard;
  private final Outlet outlet;
  private final Scheduler clock;
  private final Grants grants = new Grants();

  Echoes(int shard, Outlet outlet, Scheduler clock) {
    this.shard = shard;
    this.outlet = outlet;
    this.clock = clock;
  }

  void onProbe(String gateway, Probe probe, Leadership leadership) {
    long cameNanos = clock.nanoTime();
    grants.onProbe(gateway, probe, cameNanos);
    leadership.sequencer().onPushesHeld(probe.getHeldNanos());
    // Credit then covers only the link and the queue, so slow commits hold none of it.
    if (probe.getRunsLow() && probe.getTraffic() == Traffic.APPENDS) {
      leadership.sequencer().afterTaking(() -> echo(gateway, probe, true, cameNanos));
    }
    // A gateway takes this one to mean that the sends before it have been answered.
    leadership.afterServing(
        probe.getTraffic(),
        () -> outlet.replica().show(0, () -> echo(gateway, probe, false, cameNanos)));
  }

  private void echo(String gateway, Probe probe, boolean early, long cameNanos) {
    long nowNanos = clock.nanoTime();
    Probe.Builder echo = probe.toBuilder().setEarly(early);
    echo.setLeftNanos(probe.getLeftNanos() + nowNanos - cameNanos);
    echo.setCredit(grants.grantFor(probe, cameNanos));
    outlet.sendAtOnce(gateway, PeerMessage.newBuilder().setShard(shard).setEcho(echo).build());
  }
}
