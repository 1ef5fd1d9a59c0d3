package org.chainmail.lab.sim.servers;

import java.util.List;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;

/** Certifies a simulated relay's nodes again, as an operator would. */
public final class NodeKeys {
  private NodeKeys() {}

  /** Only while every node is down. Gives the old certificates. */
  public static List<Certificate> replace(SimulatedRelay relay) {
    List<Certificate> old =
        relay.nodes().stream().map(node -> node.signer().certificate()).toList();
    relay
        .nodes()
        .replaceAll(
            node ->
                new SimulatedNode(
                    relay,
                    node.machine(),
                    relay.authority().certify(Role.RELAY, node.name()),
                    node.takesDevices(),
                    node.stores()));
    return old;
  }
}
