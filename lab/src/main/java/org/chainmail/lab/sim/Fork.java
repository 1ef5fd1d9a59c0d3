package org.chainmail.lab.sim;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Network;

/** The relay steers some devices to a copy of itself, so that each side writes its own history. */
final class Fork {
  private static final String TWIN = "twin";

  private final SimulatedServers site;
  private final List<SimulatedDevice> apart;

  Fork(SimulatedServers site, SimulatedStaff staff, Dice dice) {
    this.site = site;
    apart = staff.devices().stream().filter(_ -> dice.nextBoolean()).toList();
    List<String> names = apart.stream().map(SimulatedDevice::name).toList();
    site.world().record(new Observation.Forked(site.world().millis(), names));
    site.relay().twin(TWIN).nodes().forEach(SimulatedNode::start);
    apart.forEach(device -> device.reroute(_ -> Network.addressOf(TWIN)));
  }

  /** Leads them back to the original. */
  void end() {
    HostAndPort original = site.relay().addresses().getFirst();
    apart.forEach(device -> device.reroute(to -> to.getHost().equals(TWIN) ? original : to));
  }
}
