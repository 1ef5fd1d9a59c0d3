package org.chainmail.consensus.placement;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.bucket.BucketUse;
import org.chainmail.bucket.Tenants;
import org.chainmail.consensus.peer.BucketReport;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.LastSavedFiles;

/** Those who share a bucket, by the map and the nodes' reports. The meta group referees. */
public record MapTenants(BucketUse use, String self, ClusterMap map, NodeReports reports)
    implements Tenants {
  /** Records the identities that nodes have given to new buckets. None is ever replaced. */
  static ClusterMap withProposals(ClusterMap map, NodeReports reports) {
    ClusterMap.Builder next = map.toBuilder();
    Groups.nodeNames(map).stream()
        .flatMap(node -> reports.of(node).getBucketsMap().values().stream())
        .forEach(report -> next.putAllBuckets(report.getProposalMap()));
    return next.putAllBuckets(map.getBucketsMap()).build();
  }

  @Override
  public List<String> referees() {
    return Groups.placement(map, Groups.META).getVotersList();
  }

  @Override
  public boolean isHeardByAll() {
    return Groups.hubs(map).contains(self);
  }

  @Override
  public Optional<Tenants.Word> wordOf(String node) {
    return Optional.ofNullable(reports.of(node).getBucketsMap().get(use.setting()))
        .map(it -> new Tenants.Word(it.getRun(), it.getBeat(), it.getProposalMap()));
  }

  @Override
  public boolean leavesFixedMark(String node) {
    return reports.isUp(node) && reports.of(node).getSupportedLevel() == 0;
  }

  @Override
  public Optional<String> recorded(String name) {
    return Optional.ofNullable(map.getBucketsMap().get(name));
  }

  @Override
  public int shardCount() {
    return Groups.shardCount(map);
  }

  @Override
  public Optional<List<String>> lastSavedIn(int shard) {
    return reports
        .leaderName(shard)
        .map(leader -> reports.of(leader).getLastSaved().getShardsMap().get(shard))
        .map(LastSavedFiles.Keys::getKeysList);
  }

  @Override
  public List<List<String>> hearsayOf(int shard) {
    return Groups.nodeNames(map).stream()
        .map(node -> reports.of(node).getLastSaved().getShardsMap())
        .filter(told -> told.containsKey(shard))
        .<List<String>>map(told -> told.get(shard).getKeysList())
        .toList();
  }

  @Override
  public boolean hasMuteLeader(int shard) {
    return reports
        .leaderName(shard)
        .filter(it -> !reports.of(it).hasLastSaved() && reports.isUp(it))
        .isPresent();
  }

  @Override
  public void tellLastSaved(Map<Integer, List<String>> byShard) {
    LastSavedFiles.Builder files = LastSavedFiles.newBuilder();
    byShard.forEach(
        (shard, keys) ->
            files.putShards(shard, LastSavedFiles.Keys.newBuilder().addAllKeys(keys).build()));
    reports.setOwnLastSaved(files.build());
  }

  @Override
  public void tell(Tenants.Word own) {
    reports
        .ownBuckets()
        .put(
            use.setting(),
            BucketReport.newBuilder()
                .setRun(own.run())
                .setBeat(own.beat())
                .putAllProposal(own.proposal())
                .build());
  }
}
