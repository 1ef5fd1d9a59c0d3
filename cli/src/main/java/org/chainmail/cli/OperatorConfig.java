package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.Settings;

/**
 * The file from which an operator manages a cluster on other hosts: see {@code
 * deploy/cluster.toml}.
 *
 * @param init what {@code cluster init} would create. Later on it only says where the nodes are.
 */
record OperatorConfig(Path identity, Init init) {
  private static final int DEVICE_PORT = 7400;
  private static final int PEER_PORT = 7401;
  private static final int HIGHEST_PORT = 65_535;
  private static final int MOST_SHARDS = 4096;
  private static final int DAY_SECONDS = 24 * 3600;

  private static final List<NodeSpec.Job> JOBS =
      List.of(NodeSpec.Job.BOTH, NodeSpec.Job.GATEWAY, NodeSpec.Job.STORE);

  static OperatorConfig load(Path file) throws IOException {
    Settings settings =
        Settings.load(file, "identity", "shards", "replicas", "replace_after_seconds", "nodes");
    Init.Builder init = Init.newBuilder();
    Settings nodes = settings.table("nodes");
    for (String name : nodes.keys()) {
      Settings node =
          nodes.table(name).allowOnly("host", "zone", "job", "device_port", "peer_port");
      init.addNodes(
          NodeSpec.newBuilder()
              .setName(name)
              .setHost(hostOf(node))
              .setZone(node.string("zone", ""))
              .setJob(node.choice("job", JOBS))
              .setDevicePort(node.integer("device_port", 1, HIGHEST_PORT, DEVICE_PORT))
              .setPeerPort(node.integer("peer_port", 1, HIGHEST_PORT, PEER_PORT)));
    }
    if (init.getNodesCount() == 0) {
      throw settings.mistake("nodes", "is missing; add a [nodes.NAME] table for each relay node");
    }
    int stores = (int) init.getNodesList().stream().filter(Groups::stores).count();
    init.setShards(settings.integer("shards", 1, MOST_SHARDS, MapEdits.usualShards(stores)))
        .setReplicas(settings.integer("replicas", 1, 5, 0))
        .setReplaceAfterSeconds(settings.integer("replace_after_seconds", 1, 30 * DAY_SECONDS, 0));
    return new OperatorConfig(settings.path("identity"), init.build());
  }

  private static String hostOf(Settings node) throws IOException {
    try {
      return Addresses.parseHost(node.string("host"));
    } catch (MalformedException e) {
      throw node.mistake("host", "must be a name or an address, without a port");
    }
  }

  List<HostAndPort> addresses() {
    return init.getNodesList().stream().map(ClusterAdmin::addressOf).toList();
  }

  NodeSpec node(String name) {
    return init.getNodesList().stream()
        .filter(node -> node.getName().equals(name))
        .findAny()
        .orElseThrow(
            () -> new CommandFailure("The file has no [nodes.%s]. Add it first.".formatted(name)));
  }
}
