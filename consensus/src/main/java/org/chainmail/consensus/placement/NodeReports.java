package org.chainmail.consensus.placement;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.BucketReport;
import org.chainmail.consensus.peer.LastSavedFiles;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.peer.Verdict;

/** The latest report of this node and of each linked one. Thread-safe. */
public final class NodeReports {
  private final Map<String, NodeReport> byNode = new ConcurrentHashMap<>();
  private final Set<String> abandoned = ConcurrentHashMap.newKeySet();
  private final Map<String, BucketReport> ownBuckets = new ConcurrentHashMap<>();

  private volatile Optional<LastSavedFiles> ownLastSaved = Optional.empty();

  public Optional<LastSavedFiles> ownLastSaved() {
    return ownLastSaved;
  }

  void setOwnLastSaved(LastSavedFiles files) {
    ownLastSaved = Optional.of(files);
  }

  /** What this node is to report of its buckets, by setting. */
  public Map<String, BucketReport> ownBuckets() {
    return ownBuckets;
  }

  public void put(String node, NodeReport report) {
    byNode.put(node, report);
    abandoned.remove(node);
  }

  /** Takes an operator's word that a node has lost its disk, until that node is next heard. */
  public void abandon(String node) {
    abandoned.add(node);
    if (isUp(node)) {
      abandoned.remove(node);
    }
  }

  public boolean isAbandoned(String node) {
    return abandoned.contains(node);
  }

  public void remove(String node) {
    byNode.remove(node);
  }

  public boolean isUp(String node) {
    return byNode.containsKey(node);
  }

  /** Empty if the node is down. */
  public NodeReport of(String node) {
    return byNode.getOrDefault(node, NodeReport.getDefaultInstance());
  }

  /** In state {@code DOWN} if the node is down or has no such replica. */
  public ReplicaReport of(String node, int group) {
    return of(node).getReplicasOrDefault(group, ReplicaReport.getDefaultInstance());
  }

  public ReplicaStatus.State state(String node, int group) {
    return of(node, group).getStatus().getState();
  }

  /** Whether the replica has caught up since it started, and may vote and lead. */
  public boolean serves(String node, int group) {
    ReplicaStatus.State state = state(node, group);
    return state == ReplicaStatus.State.FOLLOWER || state == ReplicaStatus.State.LEADER;
  }

  /** The replica that claims to lead in the highest term. */
  public Optional<ReplicaReport> leader(int group) {
    return byNode.keySet().stream()
        .map(node -> of(node, group))
        .filter(replica -> replica.getStatus().getState() == ReplicaStatus.State.LEADER)
        .max(Comparator.comparingLong(replica -> replica.getStatus().getTerm()));
  }

  public Optional<String> leaderName(int group) {
    return leader(group).map(replica -> replica.getStatus().getNode());
  }

  /** Whether the group has replicas that could lead, and none of them reaches a witness. */
  public boolean isUnwitnessed(int group) {
    List<String> serving = byNode.keySet().stream().filter(node -> serves(node, group)).toList();
    return !serving.isEmpty()
        && serving.stream().allMatch(node -> of(node, group).getUnwitnessed());
  }

  /** As leaders, by their latest reports. What both hosts take alike hides nothing. */
  public Slowness slowness(String node, String beside) {
    int stolen = of(node).getStolenDelayMillis() - of(beside).getStolenDelayMillis();
    return Slowness.of(
        of(node).getDelayMillis() + Math.max(0, stolen), of(beside).getDelayMillis());
  }

  /** Whether one node is slower than another, or has lately been and may well be again. */
  public boolean hasWorseRecord(String node, String beside) {
    return slowness(node, beside) != Slowness.NONE
        || Slowness.of(of(node).getLastingDelayMillis(), recordMillis(beside)) != Slowness.NONE;
  }

  private int recordMillis(String node) {
    return Math.max(of(node).getDelayMillis(), of(node).getLastingDelayMillis());
  }

  /** Empty while the meta group has no leader. */
  public Verdict verdict() {
    return leaderName(Groups.META)
        .map(this::of)
        .orElse(NodeReport.getDefaultInstance())
        .getVerdict();
  }

  public boolean isSlow(String node) {
    return verdict().containsExcessMillis(node);
  }

  /** The nodes that a report's sender suspects, or has no link to. */
  public static Set<String> unheardBy(NodeReport report) {
    return Sets.union(
        Set.copyOf(report.getSuspectedList()), Set.copyOf(report.getUnreachableList()));
  }

  /** Whether most of those hubs that are up do not hear a node. One bad link proves nothing. */
  public boolean isSilent(String node, Set<String> hubs) {
    int balance = 0;
    for (String hub : hubs) {
      NodeReport report = byNode.get(hub);
      if (report != null && !hub.equals(node)) {
        boolean unheard =
            report.getSuspectedList().contains(node) || report.getUnreachableList().contains(node);
        balance += unheard ? 1 : -1;
      }
    }
    return balance > 0;
  }

  /** Whether a node lacks a link to some hub that most of the others hear. */
  public boolean isPartlyCutOff(String node, Set<String> hubs) {
    return of(node).getUnreachableList().stream()
        .anyMatch(other -> hubs.contains(other) && !isSilent(other, hubs));
  }

  /** As the meta group's leader sees them. */
  public List<Integer> crowdedShards() {
    return leaderName(Groups.META).map(judge -> of(judge).getCrowdedList()).orElse(List.of());
  }

  public long shardsLedBy(String node) {
    return of(node).getReplicasMap().keySet().stream()
        .filter(group -> group != Groups.META && state(node, group) == ReplicaStatus.State.LEADER)
        .count();
  }

  public boolean mayHaveLostData(int group) {
    return byNode.keySet().stream().anyMatch(node -> of(node, group).getMayHaveLostData());
  }
}
