package org.chainmail.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.chainmail.cli.ClusterHealth.replicaNodes;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.connectors.text.Wording;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.wire.directory.LevelSupport;

/**
 * A cluster's status, for people and for scripts.
 *
 * @param servers those in the cluster's folder, if the command was given one
 * @param problems why each of those that runs and serves nobody does not, by name
 */
record ClusterReport(
    ClusterStatus status, List<Server> servers, Map<String, String> problems, LevelReport levels) {
  ClusterReport(ClusterStatus status, List<Server> servers) {
    this(status, servers, Optional.empty());
  }

  ClusterReport(ClusterStatus status, List<Server> servers, Optional<LevelSupport> support) {
    this(status, servers, problemsOf(servers), new LevelReport(status, support));
  }

  private static Map<String, String> problemsOf(List<Server> servers) {
    Map<String, String> problems = new LinkedHashMap<>();
    for (Server server : servers) {
      if (server.isUp()) {
        server.whyNotReady().ifPresent(reason -> problems.put(server.name(), reason));
      }
    }
    return problems;
  }

  private record Node(NodeSpec spec, boolean up, String state, Optional<Server> local) {}

  JsonObject json() {
    return new JsonObject()
        .put("nodes", nodes().stream().map(this::json).toList())
        .put("shards", status.getShardsList().stream().map(ClusterReport::json).toList())
        .put(
            "services",
            services()
                .map(
                    server ->
                        process(new JsonObject().put("id", server.name()), Optional.of(server))
                            .put("up", server.isUp())
                            .put("release", levels.releaseOf(server.name()).orElse(null))
                            .put("problem", problems.get(server.name())))
                .toList())
        .put(
            "not_following",
            status.getNodesList().stream()
                .filter(node -> !node.getCutOff().isEmpty())
                .map(node -> node.getSpec().getName())
                .toList())
        .put("awaited", status.getAwaitedList())
        .put("waits_for", status.getWaitsFor().isEmpty() ? null : status.getWaitsFor())
        .put("levels", levels.json())
        .put("files_problems", health().filesProblems())
        .put("backup", new BackupHealth(status).json().orElse(null))
        .put("authority_hosts", new HostsReport(levels.support()).json())
        .put("lacks_room", status.getLacksRoom())
        .put("ready", status.getReady())
        .put("unreached_witnesses", List.copyOf(health().unreachedWitnesses().keySet()))
        .put("settled", isSettled());
  }

  @Override
  public String toString() {
    TextTable nodes =
        new TextTable(
            "SERVER", "STATE", "ZONE", "JOB", "ADDRESS", "LEADS", "REPLICAS", "PID", "RELEASE");
    for (Node node : nodes()) {
      String name = node.spec.getName();
      nodes.add(
          name,
          node.state,
          node.spec.getZone(),
          job(node),
          ClusterAdmin.addressOf(node.spec),
          health().count(shard -> shard.getLeader().equals(name)),
          health().count(shard -> replicaNodes(shard).contains(name)),
          node.local.map(ClusterReport::pid).orElse(""),
          levels.releaseOf(name).orElse(""));
    }
    services()
        .forEach(
            s ->
                nodes.add(
                    s.name(),
                    s.isUp() ? running(s.name()) : "DOWN",
                    "",
                    "",
                    s.address(),
                    "",
                    "",
                    pid(s),
                    levels.releaseOf(s.name()).orElse("")));
    Set<String> shown =
        Stream.concat(nodes().stream().map(it -> it.spec.getName()), services().map(Server::name))
            .collect(toSet());
    for (String name :
        Sets.union(
            Sets.newLinkedHashSet(levels.servers()), health().unreachedWitnesses().keySet())) {
      if (!shown.contains(name)) {
        Optional<String> release = levels.releaseOf(name);
        nodes.add(
            name,
            release.isPresent() || health().answersNoNode(name) ? running(name) : "NOT FOLLOWING",
            "",
            "",
            "",
            "",
            "",
            "",
            release.orElse(""));
      }
    }
    TextTable shards =
        new TextTable("SHARD", "LEADER", "REPLICAS", "LOAD", "SIZE", "CHECKED", "NOTE");
    for (ShardStatus shard : status.getShardsList()) {
      shards.add(
          shard.getId(),
          shard.getLeader().isEmpty() ? "NONE" : shard.getLeader(),
          replicas(shard),
          String.format(Locale.ROOT, "%,d KiB/s", shard.getBytesASecond() >> 10),
          String.format(Locale.ROOT, "%,d MiB", shard.getSizeMib()),
          checkedAt(shard).map(at -> hoursSince(at) + " h ago").orElse("not yet"),
          note(shard));
    }
    List<String> files = health().filesProblems();
    return verdict()
        + remedy()
        + "\n\n"
        + nodes
        + (status.getShardsCount() == 0 ? "" : "\n\n" + shards)
        + (files.isEmpty() ? "" : "\n\n" + String.join("\n", files))
        + new BackupHealth(status).sentence().map(it -> "\n\n" + it).orElse("")
        + new HostsReport(levels.support()).sentence().map(it -> "\n\n" + it).orElse("")
        + levels.sentence().map(it -> "\n\n" + it).orElse("");
  }

  /** Whether the next server may be restarted. */
  boolean isSettled() {
    return status.getSettled()
        && health().unreachedWitnesses().isEmpty()
        && new HostsReport(levels.support()).allServe();
  }

  private ClusterHealth health() {
    return new ClusterHealth(status);
  }

  /** What the cluster waits for, with a line break before each. */
  String remedy() {
    String outside =
        status.getWaitsFor().isEmpty()
            ? ""
            : "\nReplicas wait for %s, to learn whether their disks are old copies. Start it. If a witness is lost for good, start an empty one in its place, or take it off the authority's list."
                .formatted(status.getWaitsFor());
    String room =
        status.getLacksRoom()
            ? "\nSome replicas cannot leave their node, because no other has room for them. Add a node."
            : "";
    String witness =
        status.getShardsList().stream()
            .filter(ShardStatus::getUnwitnessed)
            .map(shard -> shard.getWaitsFor().isEmpty() ? "the witnesses" : shard.getWaitsFor())
            .distinct()
            .map(
                "\nMessages wait for %s. No receipt is given until enough of its shard's witnesses have heard of it. Start them, or mend the network between them and the nodes. If one is lost for good, start an empty one in its place, or take it off the authority's list."
                    ::formatted)
            .collect(joining());
    return outside
        + witness
        + status.getShardsList().stream()
            .filter(ShardStatus::getDisputed)
            .map(ClusterReport::dispute)
            .collect(joining())
        + room
        + (status.getReady() && status.getAwaitedCount() > 0
            ? "\nMessages flow, but no replica can be moved or rebuilt yet."
            : "")
        + status.getAwaitedList().stream()
            .map(
                node ->
                    """

                Replicas wait for %1$s, which alone may know what they promised. Start it, or if its \
                disk is lost for good:
                  chainmail cluster abandon %1$s\
                """
                        .formatted(node))
            .collect(joining())
        + (status.getReady() || ((outside + witness).isEmpty() && status.getAwaitedCount() == 0)
            ? ""
            : "\nIf a server stays down after a power cut, 'chainmail cluster vouch' says how to go on without it.");
  }

  private static String dispute(ShardStatus shard) {
    String terms =
        shard.getReplicasList().stream()
            .map(
                replica ->
                    "%s has %d entries, in term %d"
                        .formatted(replica.getNode(), replica.getLastPosition(), replica.getTerm()))
            .collect(joining("; "));
    return "\nShard %1$d has disks from before and after a second 'cluster init' (%2$s). Near terms are of one creation, and say nothing of its age. Stop each node whose disk is the earlier, move shard-%1$d out of its data folder, and start it."
        .formatted(shard.getId(), terms);
  }

  private String running(String server) {
    return problems.containsKey(server)
        ? "NOT READY"
        : health().answersNoNode(server) ? "UNREACHABLE" : "up";
  }

  private String note(ShardStatus shard) {
    if (shard.getAwaitsResumption()) {
      return "MAY LACK SAVED ENTRIES";
    }
    if (!shard.getWaitsFor().isEmpty()) {
      return "waits for " + shard.getWaitsFor();
    }
    return shard.getMoving()
        ? "moving"
        : health()
            .zoneWithMajority(shard)
            .map(zone -> "would stop with zone " + zone)
            .orElse(
                shard.getMayHaveLostData()
                    ? "closed by a restore"
                    : shard.getCrowded() ? "crowded" : "");
  }

  private String verdict() {
    if (status.getReportedBy().isEmpty()) {
      return "DOWN: no relay node answered.";
    }
    if (!status.getCreated()) {
      return "NOT CREATED: the nodes wait for 'chainmail cluster init'.";
    }
    String placement =
        status.getMetaLeader().isEmpty() ? " Placement has no leader, so nothing can move." : "";
    String stopped =
        services()
            .filter(server -> !server.isUp())
            .map(server -> " " + server + " is DOWN.")
            .collect(joining());
    String idle =
        problems.entrySet().stream()
            .map(
                problem -> " %s serves nobody: %s.".formatted(problem.getKey(), problem.getValue()))
            .collect(joining());
    long exposed = health().count(shard -> health().zoneWithMajority(shard).isPresent());
    String zones =
        exposed == 0
            ? ""
            : " %d of %d shards would not survive the loss of a zone."
                .formatted(exposed, status.getShardsCount());
    return "%s (as %s sees it).%s%s%s"
        .formatted(
            health().describe(stopped.isEmpty() && idle.isEmpty() && isSettled()),
            status.getReportedBy(),
            zones,
            placement,
            stopped
                + idle
                + Stream.concat(health().witnessProblems(), health().cutOff().stream())
                    .map(it -> " " + it)
                    .collect(joining()));
  }

  /**
   * The members, then nodes in the folder that are not members. A local process is asked itself.
   */
  private List<Node> nodes() {
    Map<String, Server> folder = new LinkedHashMap<>();
    servers.stream()
        .filter(s -> s.kind() == Server.Kind.NODE)
        .forEach(s -> folder.put(s.name(), s));
    List<Node> nodes = new ArrayList<>();
    for (NodeStatus member : status.getNodesList()) {
      Optional<Server> local =
          Optional.ofNullable(folder.remove(member.getSpec().getName())).filter(Server::isLocal);
      boolean up = local.map(Server::isUp).orElse(member.getUp());
      String state =
          !up ? "DOWN" : member.getUp() ? running(member.getSpec().getName()) : "UNREACHABLE";
      nodes.add(
          new Node(
              member.getSpec(), up, state + (member.getDraining() ? ", draining" : ""), local));
    }
    for (Server other : folder.values()) {
      String state = (other.isUp() ? "up" : "down") + (status.getCreated() ? ", not a member" : "");
      nodes.add(new Node(LocalCluster.specOf(other), other.isUp(), state, Optional.of(other)));
    }
    return nodes;
  }

  private Stream<Server> services() {
    return servers.stream().filter(server -> server.kind() != Server.Kind.NODE && server.isLocal());
  }

  private static String replicas(ShardStatus shard) {
    long newest =
        shard.getReplicasList().stream()
            .mapToLong(ReplicaStatus::getAppliedPosition)
            .max()
            .orElse(0);
    return shard.getReplicasList().stream()
        .map(
            replica ->
                replica.getNode()
                    + switch (replica.getState()) {
                      case LEADER, FOLLOWER -> "";
                      case CATCHING_UP ->
                          " (%d behind)".formatted(newest - replica.getAppliedPosition());
                      case DOWN, UNCONFIRMED, UNRECOGNIZED ->
                          " (" + Wording.name(replica.getState()) + ")";
                    })
        .collect(joining(", "));
  }

  private static String job(Node node) {
    return Ascii.toLowerCase(node.spec.getJob().name());
  }

  private static String pid(Server server) {
    return server.pid().stream().mapToObj(Long::toString).findAny().orElse("");
  }

  private JsonObject json(Node node) {
    return process(new JsonObject().put("id", node.spec.getName()), node.local)
        .put("up", node.up)
        .put("release", levels.releaseOf(node.spec.getName()).orElse(null))
        .put("problem", problems.get(node.spec.getName()))
        .put("zone", node.spec.getZone())
        .put("job", job(node))
        .put("host", node.spec.getHost())
        .put("port", node.spec.getDevicePort());
  }

  private static JsonObject process(JsonObject object, Optional<Server> local) {
    return object
        .put("pid", local.flatMap(server -> server.pid().stream().boxed().findAny()).orElse(null))
        .put("dir", local.map(Server::dataDir).orElse(null))
        .put("log", local.map(Server::log).orElse(null))
        .put("metrics_port", local.map(Server::metricsPort).orElse(null));
  }

  /** When every replica that is up had last finished checking its files for damage. */
  private static Optional<Instant> checkedAt(ShardStatus shard) {
    return shard.getReplicasList().stream()
        .filter(replica -> replica.getState() != ReplicaStatus.State.DOWN)
        .map(ReplicaStatus::getCheckedMs)
        .min(Long::compare)
        .filter(millis -> millis > 0)
        .map(Instant::ofEpochMilli);
  }

  private static long hoursSince(Instant then) {
    return Math.max(0, Duration.between(then, Instant.now()).toHours());
  }

  private static JsonObject json(ShardStatus shard) {
    return new JsonObject()
        .put("id", shard.getId())
        .put("leader", shard.getLeader().isEmpty() ? null : shard.getLeader())
        .put("replicas", replicaNodes(shard))
        .put("unwitnessed", shard.getUnwitnessed())
        .put("waits_for", shard.getWaitsFor().isEmpty() ? null : shard.getWaitsFor())
        .put("disputed", shard.getDisputed())
        .put("bytes_per_second", shard.getBytesASecond())
        .put("size_mib", shard.getSizeMib())
        .put("checked_at", checkedAt(shard).map(Instant::toString).orElse(null))
        .put("crowded", shard.getCrowded())
        .put("moving", shard.getMoving())
        .put("may_have_lost_data", shard.getMayHaveLostData())
        .put("awaits_resume", shard.getAwaitsResumption());
  }
}
