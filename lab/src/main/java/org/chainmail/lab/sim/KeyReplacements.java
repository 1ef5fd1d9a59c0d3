package org.chainmail.lab.sim;

import java.util.List;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;

/** The authority's key is replaced, once or twice, at any moment of a shift. */
final class KeyReplacements {
  private final SimulatedServers site;
  private final List<SimulatedDevice> devices;
  private boolean ended;

  KeyReplacements(SimulatedServers site, List<SimulatedDevice> devices) {
    this.site = site;
    this.devices = devices;
  }

  void begin(Dice dice) {
    for (int left = dice.between(1, 2); left > 0; left--) {
      site.world().after(dice.millis(200, 15_000), this::replace);
    }
  }

  void end() {
    ended = true;
  }

  void replace() {
    if (ended) {
      return;
    }
    site.world().recordFault("the authority's key is replaced");
    List<SimulatedDevice> unrevoked = devices.stream().filter(it -> !it.isRevoked()).toList();
    site.authority().replaceKey();
    unrevoked.stream().filter(SimulatedDevice::isRevoked).forEach(SimulatedDevice::revoke);
    site.network().hangUpOnDevices();
    for (ServerRole server : ServerRole.values()) {
      devices.forEach(device -> device.cutFrom(server));
    }
  }
}
