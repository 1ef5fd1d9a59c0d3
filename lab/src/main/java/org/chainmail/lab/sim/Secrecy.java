package org.chainmail.lab.sim;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.EventIndex;
import org.chainmail.lab.checker.FinalChain;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;

/** Keeps track of who knew of which revocation, and records each key that went too far. */
final class Secrecy {
  private final World world;
  private final SimulatedStaff staff;

  /** For each send, the revoked devices that must not read it, unless their user is added later. */
  private final Map<String, Set<Hash>> barred = new HashMap<>();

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
      barred.put(send, allKnow ? revoked : sender.knownRevocations());
    }
    if (sender.isRevoked()
        && staff.unrevoked().stream().allMatch(it -> it.knownRevocations().containsAll(revoked))) {
      world.record(new Observation.Outlawed(world.millis(), send));
    }
  }

  void findLeaks(ConversationId id, List<Entry> entries, EventIndex ledger) {
    String where = Texts.prefix(id);
    SetMultimap<Long, Hash> barredAt = HashMultimap.create();
    barred.forEach(
        (send, devices) ->
            ledger
                .landing(send)
                .filter(landing -> landing.conversation().equals(where))
                .ifPresent(landing -> barredAt.putAll(landing.index(), devices)));
    FinalChain chain = ledger.chain(where);
    for (SimulatedDevice device : staff.devices()) {
      Hash holder = device.certificate().id();
      for (long index = 0; index < entries.size(); index++) {
        Entry entry = entries.get((int) index);
        if (entry.header().kind() == Kind.MESSAGE
            && staff.wraps().holdersOf(entry.header().epoch()).contains(holder)
            && (!chain.mayRead(device.user().name(), index)
                || (barredAt.containsEntry(index, holder)
                    && chain.isMember(device.user().name(), index)))) {
          world.record(new Observation.KeyLeak(world.millis(), device.name(), where, index));
          break;
        }
      }
    }
  }
}
