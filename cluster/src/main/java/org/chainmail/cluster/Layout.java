package org.chainmail.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.wire.Ports;

/** Which servers a cluster's folder holds, and where they listen. Kept in {@value #FILE}. */
record Layout(int version, int shards, int replicas, String nodeSettings, List<Place> places) {
  static final String FILE = "cluster.json";
  private static final int VERSION = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * One server. It has {@value #PORTS} ports: for devices, for its peers or the page, and for
   * metrics.
   *
   * @param linkPort where one of the authority's three hosts listens for the others, and otherwise
   *     0
   */
  record Place(
      Server.Kind kind,
      String name,
      String host,
      int port,
      String zone,
      NodeSpec.Job job,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int linkPort) {
    static final int PORTS = 3;

    Place(Server.Kind kind, String name, String host, int port, String zone) {
      this(kind, name, host, port, zone, NodeSpec.Job.BOTH, 0);
    }

    Place {
      job = Objects.requireNonNullElse(job, NodeSpec.Job.BOTH); // The file may name none.
      if (port + PORTS - 1 > Ports.HIGHEST) {
        throw new ClusterException(
            "The ports of %s would pass 65535. Start lower.".formatted(name));
      }
    }

    boolean isLocal() {
      return host.equals(ClusterPlan.LOOPBACK) || host.equals(ClusterPlan.LOOPBACK_NAME);
    }

    int peerPort() {
      return port + 1;
    }

    int metricsPort() {
      return port + 2;
    }

    String address() {
      return HostAndPort.fromParts(host, port).toString();
    }

    NodeSpec spec() {
      return NodeSpec.newBuilder()
          .setName(name)
          .setHost(host)
          .setDevicePort(port)
          .setPeerPort(peerPort())
          .setZone(zone)
          .setJob(job)
          .build();
    }
  }

  static Layout of(ClusterPlan plan) {
    int count = 1 + plan.nodes() + plan.witnesses() + (plan.authorities() == 1 ? 0 : 3);
    int port = plan.firstPort() != 0 ? plan.firstPort() : Ports.freeBlock(count * Place.PORTS);
    List<String> hosts = plan.hosts();
    List<Place> places = new ArrayList<>();
    places.add(new Place(Server.Kind.AUTHORITY, "authority", hosts.getFirst(), port, ""));
    for (int i = 0; i < plan.witnesses(); i++) {
      port += Place.PORTS;
      String host = hosts.get((plan.nodes() + i) % hosts.size());
      places.add(
          new Place(Server.Kind.WITNESS, "w" + (i + 1), host, port, "z" + (i % plan.zones() + 1)));
    }
    for (int i = 0; i < plan.nodes(); i++) {
      port += Place.PORTS;
      String zone = "z" + (i % plan.zones() + 1);
      places.add(
          new Place(
              Server.Kind.NODE,
              "n" + (i + 1),
              hosts.get(i % hosts.size()),
              port,
              zone,
              plan.jobOf(i),
              0));
    }
    Layout layout =
        new Layout(VERSION, plan.shards(), plan.replicas(), plan.nodeSettings(), places);
    return plan.authorities() == 1 ? layout : layout.withThreeAuthorities(port + Place.PORTS);
  }

  Layout withThreeAuthorities() {
    return withThreeAuthorities(freePorts(3 * Place.PORTS));
  }

  /**
   * They are dealt to the hosts and zones as the nodes are. The ports are the two new hosts', and
   * then the links'.
   */
  private Layout withThreeAuthorities(int firstPort) {
    List<String> hosts =
        Stream.concat(all(Server.Kind.NODE).stream(), places.stream())
            .map(Place::host)
            .distinct()
            .toList();
    List<String> zones = all(Server.Kind.NODE).stream().map(Place::zone).distinct().toList();
    List<Place> more = new ArrayList<>(places.subList(1, places.size()));
    for (int i = 0; i < 3; i++) {
      more.add(
          i,
          new Place(
              Server.Kind.AUTHORITY,
              authority().name + (i == 0 ? "" : i + 1),
              hosts.get(i % hosts.size()),
              i == 0 ? authority().port : firstPort + (i - 1) * Place.PORTS,
              zones.get(i % zones.size()),
              NodeSpec.Job.BOTH,
              firstPort + 2 * Place.PORTS + i));
    }
    return new Layout(version, shards, replicas, nodeSettings, more);
  }

  private int freePorts(int count) {
    int port =
        1
            + places.stream()
                .mapToInt(it -> Math.max(it.metricsPort(), it.linkPort))
                .max()
                .orElseThrow();
    while (port < Ports.HIGHEST && !Ports.areFree(port, count)) {
      port += Place.PORTS;
    }
    return port;
  }

  List<Place> all(Server.Kind kind) {
    return places.stream().filter(place -> place.kind == kind).toList();
  }

  /** The command that creates the shards, checked by the rule that the nodes will apply to it. */
  Init init() {
    Init.Builder init = Init.newBuilder().setShards(shards).setReplicas(replicas);
    all(Server.Kind.NODE).forEach(node -> init.addNodes(node.spec()));
    try {
      var _ = MapEdits.found(init.build());
    } catch (RefusedException e) {
      throw new ClusterException("That cluster cannot be created: " + e.getMessage() + ".", e);
    }
    return init.build();
  }

  Place authority() {
    return places.getFirst();
  }

  /** The new node is the last place. It shares the host of the node before it. */
  Layout withNode(String zone) {
    Place last = places.getLast();
    String name = "n" + (all(Server.Kind.NODE).size() + 1);
    int port = freePorts(Place.PORTS);
    Place node = new Place(Server.Kind.NODE, name, last.host, port, zone);
    List<Place> more = ImmutableList.<Place>builder().addAll(places).add(node).build();
    return new Layout(version, shards, replicas, nodeSettings, more);
  }

  static Layout read(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    try {
      JsonNode tree = JSON.readTree(Files.readAllBytes(file));
      if (tree.path("version").asInt() != VERSION) {
        throw new ClusterException(
            "%s has format version '%s', and this Chainmail reads version %d."
                .formatted(file, tree.path("version").asText(), VERSION));
      }
      return JSON.treeToValue(tree, Layout.class);
    } catch (NoSuchFileException e) {
      throw new ClusterException(
          "There is no cluster in %s. Start one with 'chainmail up', or give its --dir. To operate an installed cluster, set CHAINMAIL_CLUSTER to its cluster.toml."
              .formatted(dir),
          e);
    } catch (JacksonException e) {
      throw new ClusterException("%s is damaged: %s".formatted(file, e.getOriginalMessage()), e);
    }
  }

  void write(Path dir) throws IOException {
    Path draft = dir.resolve(FILE + ".new");
    JSON.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), this);
    Files.move(draft, dir.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }
}
