package org.chainmail.lab.chaos;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.lab.chaos.devices.Recording;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.chaos.faults.ClockSkew;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.chaos.faults.HungDisk;
import org.chainmail.lab.chaos.faults.ProxyNetwork;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sites.SiteWiring;
import org.chainmail.lab.sites.Sites;

/**
 * A cluster and a ward on this machine, wired so that anything can be made to fail. Whatever is
 * done through it goes on record, and so does any server that dies without being asked to.
 */
final class Rig implements AutoCloseable {
  /**
   * The processes that run devices. Each is a party on the {@link ProxyNetwork}, as each node is.
   */
  static final List<String> HOSTS = List.of("host0", "host1");

  /** Starts fast and stays small, so that many runs fit side by side. */
  static final Launch LIGHT =
      Launch.DEFAULT.withJvmOptions(
          "-Xms32m",
          "-Xmx512m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=2");

  private final Path folder;
  private final Shape shape;
  private final Launch launch;
  private final ProxyNetwork network = new ProxyNetwork();
  private final ClockSkew clocks;
  private final Map<String, Duration> skews = new HashMap<>();
  private final LocalCluster cluster;
  private final Operator operator;
  private final List<Server> nodes;
  private final Queue<Server> spares;
  private final Set<Server> downOnPurpose = new LinkedHashSet<>();
  private final List<HungDisk> hungDisks = new ArrayList<>();
  private final Set<Server> frozen = new LinkedHashSet<>();
  private final List<Observation.CutOff> openCuts = new ArrayList<>();
  private final Ward ward;

  /** Starts everything. Only the named processes get a clock that can be skewed, as it is slow. */
  Rig(Path folder, Shape shape, Launch launch, Set<String> skewable) throws IOException {
    this.folder = folder;
    this.shape = shape;
    this.launch = launch;
    clocks = new ClockSkew(folder.resolve("clocks"));
    cluster = LocalCluster.create(folder.resolve("cluster"), shape.plan());
    operator = new Operator(cluster);
    nodes = new ArrayList<>(cluster.nodes().subList(0, shape.nodes()));
    spares = new ArrayDeque<>(cluster.nodes().stream().skip(shape.nodes()).toList());
    try {
      for (Server server : cluster.servers()) {
        server.launchWith(launchOf(server.name(), skewable));
      }
      Wiring wiring = new Wiring(network, cluster.nodes(), HOSTS);
      Map<String, Launch> hosts = new HashMap<>();
      for (String host : HOSTS) {
        hosts.put(host, launchOf(host, skewable));
      }
      if (shape.sites() != null) {
        SiteWiring sites = new SiteWiring(shape.sites(), cluster, network);
        for (String host : HOSTS) {
          hosts.put(host, sites.join(host, HOSTS.indexOf(host), launchOf(host, skewable)));
        }
      }
      cluster.start(servers());
      operator.command(shape.init(nodes));
      cluster.awaitReady();
      ward = new Ward(folder, cluster, hosts, wiring::relaysOf);
    } catch (IOException | RuntimeException e) {
      stopServers();
      throw e;
    }
  }

  LocalCluster cluster() {
    return cluster;
  }

  Operator operator() {
    return operator;
  }

  Shape shape() {
    return shape;
  }

  Ward ward() {
    return ward;
  }

  ProxyNetwork network() {
    return network;
  }

  /** Where to keep a copy of a disk. */
  Path image() {
    return folder.resolve("image");
  }

  void note(String what) {
    ward.recording().fault(what);
  }

  /** The nodes that belong to the cluster now. */
  List<Server> nodes() {
    return List.copyOf(nodes);
  }

  /** The nodes, the witness and the authority. */
  List<Server> servers() {
    return cluster.servers().stream()
        .filter(server -> server.kind() != Server.Kind.NODE || nodes.contains(server))
        .toList();
  }

  List<Server> zone(String name) {
    return nodes.stream().filter(node -> node.zone().equals(name)).toList();
  }

  /** The zone's nodes, and its witnesses and authority too. */
  List<Server> site(String zone) {
    return servers().stream().filter(server -> Sites.zoneOf(server).equals(zone)).toList();
  }

  List<Server> spares() {
    return List.copyOf(spares);
  }

  /** Starts a spare node and has the cluster take it in. */
  void grow() {
    Server node = spares.remove();
    nodes.add(node);
    start(node);
    operator.command(ClusterCommand.newBuilder().setAddNode(LocalCluster.specOf(node)).build());
  }

  /** Destroys a node with its disk, and has a spare take its place. */
  void replace(Server node) {
    kill(List.of(node));
    node.wipe();
    grow();
    drain(node);
  }

  /** As an operator would, with SIGTERM. */
  void restart(Server node) {
    note("stop " + node);
    node.stop();
    start(node);
  }

  /** Has the cluster move a node's replicas away, dead or alive, and then ends it for good. */
  void drain(Server node) {
    note("drain " + node);
    nodes.remove(node);
    downOnPurpose.remove(node);
    operator.command(ClusterCommand.newBuilder().setDrainNode(node.name()).build());
    Predicate<NodeStatus> isIt = listed -> listed.getSpec().getName().equals(node.name());
    ward.await(
        node + " to be drained",
        () -> operator.status().filter(s -> s.getNodesList().stream().noneMatch(isIt)).isPresent());
    node.stop();
  }

  List<Server> others(Server node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }

  /** Once this returns, every replica is whole, so one disk may be lost. */
  void awaitSettled() {
    ward.await(
        "every replica to serve",
        () -> {
          reviveCrashed();
          return operator.status().filter(ClusterStatus::getSettled).isPresent();
        });
  }

  /** Until, as this node sees it, every shard has a leader and its own replicas have caught up. */
  void awaitServing(Server node) {
    ward.await(
        node + " to serve its shards",
        () -> operator.statusOf(node).filter(status -> isServing(node, status)).isPresent());
  }

  private static boolean isServing(Server node, ClusterStatus status) {
    return status.getReady()
        && status.getShardsList().stream()
            .flatMap(shard -> shard.getReplicasList().stream())
            .filter(replica -> replica.getNode().equals(node.name()))
            .map(ReplicaStatus::getState)
            .allMatch(s -> s == ReplicaStatus.State.LEADER || s == ReplicaStatus.State.FOLLOWER);
  }

  /** Kills all at once, as nearly as signals allow. */
  void kill(List<Server> servers) {
    reviveCrashed();
    note("kill " + servers);
    downOnPurpose.addAll(servers);
    servers.forEach(
        s ->
            s.pid()
                .ifPresent(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly)));
    servers.forEach(Server::kill);
  }

  /** Allows a server to end by itself, until it is started again. */
  void expectExit(Server server) {
    downOnPurpose.add(server);
  }

  void start(Server server) {
    note("start " + server);
    downOnPurpose.remove(server);
    server.start();
  }

  void freeze(Server server) {
    note("freeze " + server);
    frozen.add(server);
    server.pause();
  }

  void hangDisk(Server server) {
    Optional<HungDisk> disk = server.pid().stream().boxed().findAny().flatMap(HungDisk::of);
    note(disk.isPresent() ? "hang the disk of " + server : "no hung disk: strace cannot attach");
    disk.ifPresent(hungDisks::add);
  }

  private void releaseDisks() {
    hungDisks.forEach(HungDisk::close);
    hungDisks.clear();
  }

  void thaw(Server server) {
    note("thaw " + server);
    frozen.remove(server);
    server.resume();
  }

  /** Copies a running server's data as it is at one instant. */
  void copyDisk(Server server, Path copy) throws IOException {
    freeze(server);
    ward.await(server + " to stand still", () -> server.pid().stream().allMatch(Disks::isStill));
    Disks.copy(server.dataDir(), copy);
    thaw(server);
  }

  /** Cuts a node off from the other nodes. Devices can still reach it. */
  void isolate(Server node) {
    note("isolate " + node + " from its peers");
    network.cut(node.name(), names(cluster.nodes()));
    declareCutOff(List.of(node));
  }

  void unplug(Server node) {
    isolate(node);
    note("cut " + node + " off from devices");
    network.cut(node.name(), HOSTS);
  }

  /** These still reach each other, but no other server and no device. It needs sites. */
  void cutOff(List<Server> site) {
    note("cut " + site + " off");
    List<String> outside = new ArrayList<>(names(cluster.servers()));
    outside.removeAll(names(site));
    outside.addAll(HOSTS);
    site.forEach(server -> network.cut(server.name(), outside));
    declareCutOff(site.stream().filter(nodes::contains).toList());
  }

  /** States that these nodes cannot reach a majority, from now until anything is next healed. */
  void declareCutOff(List<Server> nodes) {
    openCuts.add(new Observation.CutOff(Recording.now(), Long.MAX_VALUE, names(nodes)));
  }

  void healNetwork() {
    for (Observation.CutOff cut : openCuts) {
      ward.recording().add(new Observation.CutOff(cut.at(), Recording.now(), cut.nodes()));
    }
    openCuts.clear();
    network.heal();
  }

  void skew(String process, Duration offset) throws IOException {
    note("set the clock of " + process + " off by " + offset);
    long jumpMillis = offset.minus(skews.getOrDefault(process, Duration.ZERO)).toMillis();
    skews.put(process, offset);
    ward.recording()
        .add(
            new Observation.ClockSet(Recording.now(), ward.fleet().devicesOn(process), jumpMillis));
    clocks.set(process, offset);
  }

  /** Ends every fault but clock skew, and does not wait for anything to recover. */
  void heal() throws IOException {
    note("heal");
    healNetwork();
    releaseDisks();
    List.copyOf(frozen).forEach(this::thaw);
    List.copyOf(downOnPurpose).forEach(this::start);
    reviveCrashed();
    for (String host : HOSTS) {
      ward.fleet().restart(host);
    }
  }

  /** Heals, gives the system time to settle, and judges the record. */
  Judgement finish() throws IOException, InterruptedException {
    heal();
    try {
      awaitSettled();
    } catch (ClusterException e) {
      ward.recording().trouble("cluster", e.getMessage() + " " + operator.describe());
    }
    ward.settle();
    return end();
  }

  /** Judges the record as things stand. */
  Judgement end() throws IOException {
    ward.takeFinalReads();
    reviveCrashed();
    stopServers();
    for (Path file : Disks.filesHolding(cluster.dir(), Texts.MARKER)) {
      ward.recording().add(new Observation.Leak(Recording.now(), file.toString()));
    }
    return ward.judge();
  }

  @Override
  public void close() throws IOException {
    try (ward) {
      stopServers();
    }
  }

  static List<String> names(List<Server> servers) {
    return servers.stream().map(Server::name).toList();
  }

  private void stopServers() {
    releaseDisks();
    cluster.kill();
    cluster.detach();
    network.close();
  }

  private void reviveCrashed() {
    for (Server server : servers()) {
      if (!server.isUp() && !downOnPurpose.contains(server)) {
        ward.recording().trouble(server.name(), "exited by itself; see " + server.log());
        server.start();
      }
    }
  }

  private Launch launchOf(String process, Set<String> skewable) throws IOException {
    return skewable.contains(process) ? launch.withJvmOptions(clocks.jvmOption(process)) : launch;
  }
}
