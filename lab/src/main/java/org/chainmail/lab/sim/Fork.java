package org.chainmail.lab.sim;

import static org.chainmail.lab.sim.servers.SimulatedRelay.TWIN;

import com.google.common.net.HostAndPort;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.ConversationId;

/** The relay steers some devices to a copy of itself, so that each side writes its own history. */
final class Fork {
  private final SimulatedServers site;
  private final List<SimulatedDevice> apart;
  private final Set<ConversationId> branched = new HashSet<>();

  Fork(SimulatedServers site, SimulatedStaff staff, Dice dice) {
    this.site = site;
    apart = staff.devices().stream().filter(_ -> dice.nextBoolean()).toList();
    List<String> names = apart.stream().map(SimulatedDevice::name).toList();
    site.world().record(new Observation.Forked(site.world().millis(), names));
    site.relay().twin(TWIN).nodes().forEach(SimulatedNode::start);
    apart.forEach(device -> device.watchRuns(this::onRun));
    apart.forEach(device -> device.reroute(_ -> Network.addressOf(TWIN)));
  }

  private void onRun(String node, ConversationId id) {
    if (node.equals(TWIN) && branched.add(id)) {
      site.world().record(new Observation.Branched(site.world().millis(), Texts.prefix(id)));
    }
  }

  /** Leads them back to the original. */
  void end() {
    HostAndPort original = site.relay().addresses().getFirst();
    apart.forEach(device -> device.reroute(to -> to.getHost().equals(TWIN) ? original : to));
  }
}
