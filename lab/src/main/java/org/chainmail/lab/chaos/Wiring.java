package org.chainmail.lab.chaos;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.devices.Order;
import org.chainmail.lab.chaos.faults.ProxyNetwork;
import org.chainmail.wire.transport.Transport;

/** Sends all that nodes say to each other and to devices through a {@link ProxyNetwork}. */
final class Wiring {
  private final ProxyNetwork network;
  private final Table<String, String, Order.Open.Relay> relays = HashBasedTable.create();

  /** The nodes must not have started yet. */
  Wiring(ProxyNetwork network, List<Server> nodes, List<String> hosts) throws IOException {
    this.network = network;
    for (Server node : nodes) {
      Map<String, String> peers = new HashMap<>();
      for (Server peer : nodes) {
        if (!peer.equals(node)) {
          peers.put(peer.name(), proxy(node.name(), peer, peer.peerPort()));
        }
      }
      node.overridePeers(peers);
      for (String host : hosts) {
        String dial = proxy(host, node, node.port());
        relays.put(host, node.address().toString(), new Order.Open.Relay(node.name(), dial));
      }
    }
  }

  /** See {@link Order.Open}. */
  Map<String, Order.Open.Relay> relaysOf(String host) {
    return relays.row(host);
  }

  private String proxy(String from, Server to, int port) throws IOException {
    InetSocketAddress proxy = network.proxy(from, to.name(), Transport.address(to.host(), port));
    return HostAndPort.fromParts(proxy.getAddress().getHostAddress(), proxy.getPort()).toString();
  }
}
