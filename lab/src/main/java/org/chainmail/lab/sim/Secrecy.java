package org.chainmail.lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.EventIndex;
import org.chainmail.lab.checker.FinalChain;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;

/** Keeps track of who knew of which revocation, and records each key that went too far. */
final class Secrecy {
  private record Barred(Set<Hash> devices, long sentAtMillis) {}

  private final World world;
  private final SimulatedStaff staff;

  /** For each send, the revoked devices that must not read it. */
  private final Map<String, Barred> barred = new HashMap<>();

  private boolean allKnow;

  Secrecy(World world, SimulatedStaff staff) {
    this.world = world;
    this.staff = staff;
  }

  /** Every device has had its time to hear of every revocation. */
  void onSettled() {
    allKnow = true;
  }

  void onSending(SimulatedDevice sender, String send) {
    Set<Hash> revoked = staff.revokedIds();
    if (!revoked.isEmpty()) {
      barred.put(send, new Barred(allKnow ? revoked : sender.knownRevocations(), world.millis()));
    }
    if (sender.isRevoked()
        && staff.unrevoked().stream().allMatch(it -> it.knownRevocations().containsAll(revoked))) {
      world.record(new Observation.Outlawed(world.millis(), send));
    }
  }

  void findLeaks(ConversationId id, List<Entry> entries, EventIndex ledger) {
    String where = Texts.prefix(id);
    Map<Long, Barred> barredAt = new HashMap<>();
    barred.forEach(
        (send, bar) ->
            ledger
                .landing(send)
                .filter(landing -> landing.conversation().equals(where))
                .ifPresent(landing -> barredAt.put(landing.index(), bar)));
    FinalChain chain = ledger.chain(where);
    for (SimulatedDevice device : staff.devices()) {
      Hash holder = device.certificate().id();
      String user = device.user().name();
      for (long index = 0; index < entries.size(); index++) {
        Header header = entries.get((int) index).header();
        SentWraps.Sent wrap = staff.wraps().first(header.epoch(), holder).orElse(null);
        if (header.kind() != Kind.MESSAGE || wrap == null) {
          continue;
        }
        Barred bar = barredAt.get(index);
        // Whoever adds the user later gives them history, and may not have heard of the revocation.
        boolean isBarred =
            bar != null
                && bar.devices.contains(holder)
                && (chain.isMember(user, index) || wrap.atMillis() <= bar.sentAtMillis);
        if (wrap.knowingly() || isBarred || !chain.mayRead(user, index)) {
          world.record(new Observation.KeyLeak(world.millis(), device.name(), where, index));
          break;
        }
      }
    }
  }
}
