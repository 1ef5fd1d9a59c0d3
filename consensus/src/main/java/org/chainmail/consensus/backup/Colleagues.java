package org.chainmail.consensus.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.bucket.BucketUse;
import org.chainmail.bucket.OwnedBucket;
import org.chainmail.bucket.Tenants;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MapTenants;
import org.chainmail.consensus.replica.NodeServices;

/** The replicas of one shard that are seen to back it up to this node's bucket, itself included. */
record Colleagues(NodeServices services, OwnedBucket bucket, int shard) {
  /** What any gap changes: one is counted, or the run that counted it ends. */
  record Spell(String node, long run, int gaps, String problem) {}

  static Tenants tenants(NodeServices services) {
    return new MapTenants(
        BucketUse.BACKUP, services.self(), services.map().get(), services.reports());
  }

  List<BackupReport> reports() throws IOException {
    return names().map(this::reportOf).toList();
  }

  /** How far the furthest replica has got, whatever it has sent. */
  long appliedIndex() {
    return Groups.hosts(Groups.placement(services.map().get(), shard)).stream()
        .mapToLong(node -> services.reports().of(node, shard).getStatus().getAppliedPosition())
        .max()
        .orElse(0);
  }

  /** Never blocks. */
  List<Spell> spells() {
    return Groups.hosts(Groups.placement(services.map().get(), shard)).stream()
        .map(this::spellOf)
        .toList();
  }

  private Spell spellOf(String node) {
    long run =
        node.equals(services.self())
            ? bucket.run()
            : tenants(services).wordOf(node).map(Tenants.Word::wholeRun).orElse(0L);
    return new Spell(node, run, reportOf(node).getGaps(), reportOf(node).getProblem());
  }

  /** How many send the log before this one. The leader is last, since messages wait for it. */
  long turn() throws IOException {
    return working()
        .sorted(
            Comparator.comparing(
                node -> services.reports().state(node, shard) == ReplicaStatus.State.LEADER))
        .takeWhile(node -> !node.equals(services.self()))
        .count();
  }

  /** No two replicas have the same files, so the same one sends the snapshots while it can. */
  boolean keepsSnapshots() throws IOException {
    return working().allMatch(node -> node.compareTo(services.self()) >= 0);
  }

  private Stream<String> working() throws IOException {
    return names().filter(node -> reportOf(node).getProblem().isEmpty());
  }

  private Stream<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    for (String node : Groups.hosts(Groups.placement(services.map().get(), shard))) {
      if (services.reports().serves(node, shard)
          && services.reports().of(node, shard).hasBackup()
          && tenants(services).wordOf(node).isPresent()
          && bucket.isSharedWith(node, tenants(services))) {
        names.add(node);
      }
    }
    return names.stream().sorted();
  }

  private BackupReport reportOf(String node) {
    return services.reports().of(node, shard).getBackup();
  }
}
