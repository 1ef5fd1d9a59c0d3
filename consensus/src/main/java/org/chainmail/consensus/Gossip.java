package org.chainmail.consensus;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.link.Links;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Crowding;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.LastingDelay;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.placement.OwnExertion;
import org.chainmail.consensus.placement.Remoteness;
import org.chainmail.consensus.placement.SlowNodes;
import org.chainmail.consensus.placement.Slowness;
import org.chainmail.consensus.placement.StolenDelay;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.protocol.Level;
import org.chainmail.wire.Release;
import org.chainmail.wire.StolenTime;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades reports and maps with the linked nodes, and tells the listener what they show. It needs no
 * meta group, so messages find their leaders while that is down. Network thread only, but for
 * {@link #leaderOf}, {@link #isAtEase}, {@link #measureHost} and {@link #onBulkLoad}.
 */
final class Gossip {
  private static final Logger log = LoggerFactory.getLogger(Gossip.class);

  private record Hint(String node, long term) {}

  private final String self;
  private final Links links;
  private final MapFile maps;
  private final NodeReports reports;
  private final Cluster.Listener listener;
  private final OutsideRecord outside;
  private final Map<Integer, Hint> hints = new ConcurrentHashMap<>();
  private final OwnExertion exertion = new OwnExertion(System.nanoTime());
  private final StolenDelay stolen = new StolenDelay();
  private final LastingDelay lastingDelay = new LastingDelay(System.nanoTime());
  private final LastingDelay lastingQueue = new LastingDelay(System.nanoTime());
  private final Set<Integer> lostShards = new HashSet<>();
  private final Set<String> strangers = new HashSet<>();
  private final Map<String, Long> mapVersionSent = new HashMap<>();
  private final Map<String, NodeReport> reportSent = new HashMap<>();
  private ClusterMap map = ClusterMap.getDefaultInstance();
  private Set<String> hubs = Set.of();
  private List<String> peers = List.of();
  private NodeReport whole = NodeReport.getDefaultInstance();
  private NodeReport outline = NodeReport.getDefaultInstance();
  private List<Cluster.Member> members = List.of();
  private int openShards;
  private volatile int lastingQueueMillis;

  Gossip(
      String self,
      Links links,
      MapFile maps,
      NodeReports reports,
      Cluster.Listener listener,
      OutsideRecord outside) {
    this.outside = outside;
    this.self = self;
    this.links = links;
    this.maps = maps;
    this.reports = reports;
    this.listener = listener;
  }

  @Nullable String leaderOf(int shard) {
    Hint hint = hints.get(shard);
    return hint == null ? null : hint.node;
  }

  void measureHost() {
    stolen.onReading(StolenTime.secondsPerCpu(), System.nanoTime());
  }

  void onBulkLoad() {
    exertion.onBulkLoad(System.nanoTime());
  }

  /** A queue comes back with the work that caused it, and a host's pauses do not. */
  boolean isAtEase() {
    return Math.max(reports.of(self).getDelayMillis(), lastingQueueMillis)
        <= Math.max(Slowness.LEAST_MILLIS, reports.verdict().getEaseMillis());
  }

  /** Whether the node has shown that it belongs to another cluster. */
  boolean isStranger(String node) {
    return strangers.contains(node);
  }

  /** Tells each linked node what it does not know yet, which for a gateway is seldom anything. */
  void broadcast(Map<Integer, ReplicaReport> replicas, long spareBytes) {
    ClusterMap newest = maps.newest();
    boolean mapChanged = newest.getVersion() != map.getVersion();
    if (mapChanged) {
      map = newest;
      hubs = Groups.hubs(map);
      peers = Groups.peersOf(self, map);
    }
    NodeReport.Builder draft =
        NodeReport.newBuilder()
            .setFounding(map.getFounding())
            .setMapVersion(map.getVersion())
            .putAllReplicas(replicas)
            .setRelease(Release.NAME)
            .setSupportedLevel(Level.NEWEST.number())
            .setLevel(listener.level().number())
            .setFull(spareBytes == 0)
            .setSpareMib(spareBytes >> 20)
            .putAllBuckets(reports.ownBuckets())
            .setFilesProblem(listener.filesProblem().orElse(""))
            .setCutOff(listener.whyCutOff().orElse(""))
            .addAllUnreachedWitnesses(replicas.isEmpty() ? List.of() : outside.silentWitnesses())
            .addAllCrowded(hubs.contains(self) ? Crowding.crowdedShards(map, reports) : List.of())
            .setNeighbourMicros(
                hubs.contains(self) && listener.reportsItsDelay()
                    ? Remoteness.neighbourMicros(self, map, links::distanceNanos)
                    : 0)
            .addAllUnreachable(peers.stream().filter(node -> !links.isUp(node)).toList())
            .addAllSuspected(peers.stream().filter(links::isSuspected).toList());
    if (listener.reportsItsDelay()) {
      addDelays(draft);
    }
    if (reports.leaderName(Groups.META).filter(self::equals).isPresent()) {
      draft.setVerdict(SlowNodes.judge(map, reports));
    }
    reports.ownLastSaved().ifPresent(draft::setLastSaved);
    NodeReport own = draft.build();
    // Equal reports stay one object, so that each link's comparison is of references.
    whole = own.equals(whole) ? whole : own;
    NodeReport roles = rolesOf(own);
    outline = roles.equals(outline) ? outline : roles;
    for (String node : links.linked()) {
      NodeReport due = hubs.contains(node) ? whole : outline;
      if (!due.equals(reportSent.put(node, due))) {
        links.tell(node, PeerRequest.newBuilder().setReport(due).build());
      }
      sendMapIfBehind(node);
    }
    if (mapChanged) {
      // A report that came before this node had a map is not sent again.
      links.linked().forEach(this::dismissIfStranger);
    }
    onReport(self, own);
    if (mapChanged
        && (!members.equals(RaftCluster.members(map)) || openShards != map.getOpenShards())) {
      members = RaftCluster.members(map);
      openShards = map.getOpenShards();
      listener.onMapChange();
      for (int shard = 0; shard < openShards; shard++) {
        review(shard);
      }
    }
  }

  private void addDelays(NodeReport.Builder report) {
    long nowNanos = System.nanoTime();
    boolean excused = exertion.explainsDelay(nowNanos);
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(links.delayNanos());
    long queueMillis = TimeUnit.NANOSECONDS.toMillis(links.queueNanos());
    lastingQueueMillis = lastingQueue.note(excused ? 0 : queueMillis, nowNanos);
    report
        .setWarmingUp(excused)
        .setDelayMillis(Ints.saturatedCast(delayMillis))
        .setStolenDelayMillis(stolen.millis())
        .setLastingDelayMillis(
            lastingDelay.note(excused ? 0 : delayMillis + stolen.millis(), nowNanos));
  }

  /** Without the figures that change with every command. */
  private static NodeReport rolesOf(NodeReport report) {
    NodeReport.Builder roles =
        report.toBuilder()
            .clearDelayMillis()
            .clearStolenDelayMillis()
            .clearLastingDelayMillis()
            .clearSpareMib()
            .clearNeighbourMicros();
    report
        .getReplicasMap()
        .forEach(
            (group, replica) ->
                roles.putReplicas(
                    group,
                    replica.toBuilder()
                        .setStatus(
                            replica.getStatus().toBuilder()
                                .clearLastPosition()
                                .clearAppliedPosition())
                        .clearBytesASecond()
                        .clearCopyMib()
                        .clearRecentBytesASecond()
                        .build()));
    return roles.build();
  }

  void onReport(String node, NodeReport report) {
    if (!maps.isSameCluster(report.getFounding())) {
      if (strangers.add(node)) {
        log.error("Node {} belongs to another cluster, and is ignored", node);
        replace(node, null);
      }
      return;
    }
    replace(node, report);
    if (!node.equals(self)) {
      sendMapIfBehind(node);
    }
  }

  private void dismissIfStranger(String node) {
    if (!maps.isSameCluster(reports.of(node).getFounding())) {
      onReport(node, reports.of(node));
    }
  }

  void onLinkDown(String node) {
    strangers.remove(node);
    mapVersionSent.remove(node);
    reportSent.remove(node);
    replace(node, null);
  }

  private void replace(String node, @Nullable NodeReport report) {
    NodeReport before = reports.of(node);
    Set<Integer> groups = new HashSet<>(before.getReplicasMap().keySet());
    if (report == null) {
      reports.remove(node);
    } else {
      reports.put(node, report);
      groups.addAll(report.getReplicasMap().keySet());
    }
    groups.stream()
        .filter(group -> group != Groups.META && group < openShards)
        .forEach(this::review);
    if (!NodeReports.unheardBy(before).containsAll(NodeReports.unheardBy(reports.of(node)))) {
      listener.onSilence();
    }
  }

  private void review(int shard) {
    if (reports.mayHaveLostData(shard) && lostShards.add(shard)) {
      listener.onMapChange();
    }
    ReplicaStatus leader = reports.leader(shard).map(ReplicaReport::getStatus).orElse(null);
    if (leader == null) {
      hints.remove(shard);
      return;
    }
    Hint hint = new Hint(leader.getNode(), leader.getTerm());
    if (!hint.equals(hints.put(shard, hint))) {
      listener.onLeader(shard, hint.node);
    }
  }

  private void sendMapIfBehind(String node) {
    long known = Math.max(reports.of(node).getMapVersion(), mapVersionSent.getOrDefault(node, 0L));
    if (reports.isUp(node) && known < map.getVersion()) {
      mapVersionSent.put(node, map.getVersion());
      links.tell(node, PeerRequest.newBuilder().setMap(map).build());
    }
  }
}
