package org.chainmail.cluster.install;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.wire.authority.Enrolled;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.AuthorityClient;

/**
 * Brings a cluster in line with its file, a step at a time. Each step starts from what the servers
 * say, so it can be broken off and begun again. It removes nothing, and restarts nothing.
 */
public final class Rollout {
  /** What the operator is told. */
  public interface Listener {
    void onToken(Host host, JoinToken token);

    void onNews(String sentence);
  }

  private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);
  private static final Duration ORDER_LIMIT = Duration.ofSeconds(30);
  private static final int JOINS_AT_ONCE = 32;

  private final ClusterFile cluster;
  private final Admitting admitting;
  private final Tokens tokens;
  private final ClusterAdmin admin;
  private final Listener listener;
  private final Set<JoinToken> shown = new HashSet<>();

  /** Those that joined in this run. Others may be down for good, and so are not waited for. */
  private final Set<Host> expected = new HashSet<>();

  public Rollout(Admitting admitting, ClusterAdmin admin, Listener listener) {
    this.cluster = admitting.cluster();
    this.admitting = admitting;
    this.tokens = admitting.tokens();
    this.admin = admin;
    this.listener = listener;
  }

  /** The tokens that are known to be needed without asking any server. */
  public void begin(List<Host> rejoining) throws IOException {
    for (Host host : rejoining) {
      if (host.kind() == Kind.AUTHORITY) {
        var _ = admitting.loadAuthorityKey();
      }
      tokens.issue(host, true);
    }
    for (Host host : cluster.hosts()) {
      if (isNew() && !tokens.isClaimed(host) && tokens.open(host).isEmpty()) {
        tokens.issue(host, false);
      }
      tokens.open(host).ifPresent(token -> show(host, token));
    }
  }

  /** Gives what is still awaited, which is nothing once the cluster matches its file and serves. */
  public List<String> step() throws IOException {
    List<String> awaited = new ArrayList<>();
    Optional<AuthorityClient> authority = Optional.empty();
    try {
      Map<String, Boolean> runs = new HashMap<>();
      Optional<String> silence = Optional.empty();
      try {
        authority =
            Optional.of(
                AuthorityClient.connect(admin.operator(), cluster.addresses(Kind.AUTHORITY)));
        runs = rollCall(authority.get());
      } catch (IOException e) {
        silence = Optional.of("the authority (%s)".formatted(e.getMessage()));
      }
      Map<Host, JoinToken> open = openTokens(runs);
      admit(open, silence.isEmpty() ? authority : Optional.empty(), awaited);
      if (silence.isPresent()) {
        if (open.keySet().stream().noneMatch(it -> it.kind() == Kind.AUTHORITY)) {
          awaited.add(silence.get());
        }
        return awaited.isEmpty() ? List.of("the authority to start") : awaited;
      }
      for (Host host : cluster.hosts()) {
        if (expected.contains(host) && !runs.getOrDefault(host.name(), false)) {
          awaited.add(host.name() + " to start");
        }
      }
      if (awaited.isEmpty() || !isNew()) {
        placeNodes(open.keySet()).ifPresent(awaited::add);
      }
      if (awaited.isEmpty()) {
        try {
          leftToDo(authority.orElseThrow()).forEach(listener::onNews);
        } catch (IOException | ClusterException e) {
          awaited.add("an answer (%s)".formatted(e.getMessage()));
        }
      }
      return awaited;
    } finally {
      authority.ifPresent(AuthorityClient::close);
    }
  }

  /** Where the running cluster differs from the file in ways that only the operator may mend. */
  private List<String> leftToDo(AuthorityClient authority) throws IOException {
    List<String> left = new ArrayList<>();
    List<String> listed = names(Kind.NODE);
    ClusterStatus status = admin.status(cluster.addresses(Kind.NODE), STATUS_LIMIT);
    if (MapEdits.found(cluster.init()).getReplicas() > 1
        && status.getShardsList().stream().allMatch(it -> it.getReplicasCount() == 1)) {
      left.add("Unsafe: Each shard still has one replica, as when the cluster was created.");
    }
    status.getNodesList().stream()
        .map(it -> it.getSpec().getName())
        .filter(name -> !listed.contains(name))
        .map(
            "%1$s is not in the file. To remove it, run 'chainmail cluster drain %1$s'."::formatted)
        .forEach(left::add);
    if (!rollCall(authority).keySet().containsAll(names(Kind.AUTHORITY))) {
      left.add(
          "The authority runs on other hosts than the file lists. See docs/authority-hosts.md.");
    }
    Enrolled directions = authority.directions();
    if (!directions.getWitnessesList().equals(addresses(Kind.WITNESS))
        || !addresses(Kind.NODE).containsAll(directions.getRelaysList())) {
      left.add(
          "The authority lists other witnesses or nodes than the file. Copy its new settings from %s/hosts to its hosts, and restart them one at a time."
              .formatted(GeneratedFiles.FOLDER));
    }
    return left;
  }

  private List<String> names(Kind kind) {
    return cluster.all(kind).stream().map(Host::name).toList();
  }

  private List<String> addresses(Kind kind) {
    return cluster.addresses(kind).stream().map(HostAndPort::toString).toList();
  }

  private boolean isNew() {
    return Files.exists(Admitting.foundingFolder(cluster));
  }

  /** For each server that has joined and is not revoked, whether it runs. */
  private Map<String, Boolean> rollCall(AuthorityClient authority) throws IOException {
    Map<String, Boolean> runs = new HashMap<>();
    for (Levels.Server server : authority.levels(false).levels().getServersList()) {
      runs.merge(server.getName(), server.getSupported() > 0, Boolean::logicalOr);
    }
    if (cluster.all(Kind.AUTHORITY).size() == 1) {
      runs.put(cluster.all(Kind.AUTHORITY).getFirst().name(), true); // It has no name of its own.
    }
    return runs;
  }

  private Map<Host, JoinToken> openTokens(Map<String, Boolean> runs) throws IOException {
    Map<Host, JoinToken> open = new LinkedHashMap<>();
    for (Host host : cluster.hosts()) {
      Optional<JoinToken> token = tokens.open(host);
      if (token.isEmpty()
          && host.kind() != Kind.AUTHORITY
          && !runs.isEmpty()
          && !runs.containsKey(host.name())) {
        token = Optional.of(tokens.issue(host, false));
      }
      if (token.isEmpty()) {
        continue;
      }
      // Its last word was lost, or another operator has let it in.
      if (runs.getOrDefault(host.name(), false)
          && (!token.get().replaces() || tokens.isClaimed(host))) {
        tokens.close(host);
      } else {
        show(host, token.get());
        open.put(host, token.get());
      }
    }
    return open;
  }

  private void show(Host host, JoinToken token) {
    if (shown.add(token)) {
      listener.onToken(host, token);
    }
  }

  private void admit(
      Map<Host, JoinToken> open, Optional<AuthorityClient> authority, List<String> awaited) {
    record Attempt(Host host, Optional<String> whyNot) {}
    List<String> absent = new ArrayList<>();
    open.entrySet().stream()
        .filter(it -> authority.isPresent() || it.getKey().kind() == Kind.AUTHORITY)
        .gather(
            Gatherers.mapConcurrent(
                JOINS_AT_ONCE,
                it ->
                    new Attempt(
                        it.getKey(), admitting.attempt(it.getKey(), it.getValue(), authority))))
        .forEachOrdered(
            it -> {
              String name = it.host.name();
              if (it.whyNot.isEmpty()) {
                listener.onNews(name + " has joined.");
                expected.add(it.host);
              } else {
                absent.add(it.whyNot.get().isEmpty() ? name : name + " (" + it.whyNot.get() + ")");
              }
            });
    if (!absent.isEmpty()) {
      awaited.add(String.join(", ", absent) + " to join");
    }
  }

  /** Creates the shards, or makes one change to the map of nodes. */
  private Optional<String> placeNodes(Set<Host> joining) throws IOException {
    List<HostAndPort> nodes =
        cluster.all(Kind.NODE).stream()
            .filter(it -> !joining.contains(it))
            .map(Host::address)
            .toList();
    try {
      ClusterStatus status = admin.status(nodes, STATUS_LIMIT);
      if (!status.getCreated()) {
        if (!isNew()) {
          return Optional.of("the shards. If there never were any, run 'chainmail cluster init'");
        }
        admin.send(nodes, ClusterCommand.newBuilder().setInit(cluster.init()).build(), ORDER_LIMIT);
        listener.onNews("The shards are created.");
        return Optional.of("the shards to serve");
      }
      if (isNew() && status.getReady()) {
        MoreFiles.deleteRecursively(
            Admitting.foundingFolder(cluster), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      Map<String, NodeStatus> mapped = new HashMap<>();
      status.getNodesList().forEach(it -> mapped.put(it.getSpec().getName(), it));
      for (Host node : cluster.all(Kind.NODE)) {
        NodeStatus known = mapped.getOrDefault(node.name(), NodeStatus.getDefaultInstance());
        if (joining.contains(node)) {
          continue;
        }
        if (!known.getSpec().equals(node.spec())) {
          return Optional.of(add(node, nodes));
        }
        if (expected.contains(node) && !known.getUp()) {
          return Optional.of("the other nodes to reach " + node.name());
        }
      }
      return status.getReady() ? Optional.empty() : Optional.of("the shards to serve");
    } catch (ClusterException e) {
      return Optional.of("the nodes (%s)".formatted(e.getMessage()));
    }
  }

  /** Only if it answers there by that name, since a slip in the file could cut the nodes apart. */
  private String add(Host node, List<HostAndPort> nodes) {
    NodeSpec spec = node.spec();
    String answering;
    try {
      answering =
          admin.send(List.of(node.address()), ClusterAdmin.STATUS, STATUS_LIMIT).getReportedBy();
    } catch (ClusterException _) {
      answering = "";
    }
    if (!answering.equals(node.name())) {
      return "%s to answer at %s".formatted(node.name(), node.address());
    }
    admin.send(nodes, ClusterCommand.newBuilder().setAddNode(spec).build(), ORDER_LIMIT);
    listener.onNews("%s is in the cluster, at %s.".formatted(node.name(), node.address()));
    expected.add(node);
    return "the other nodes to reach " + node.name();
  }
}
