package org.chainmail.lab.sim.servers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.bucket.Tenants;
import org.chainmail.consensus.Cluster;

/** Stands for the map and the reports by which nodes compare their buckets. */
final class SimulatedTenants {
  private final Map<String, Tenants.Word> words = new HashMap<>();
  private final Map<String, String> identities = new HashMap<>();

  private final Map<String, Map<Integer, List<String>>> lastSaved = new HashMap<>();

  void forgetIdentities() {
    identities.clear();
  }

  Tenants seenBy(Cluster cluster) {
    return new Tenants() {
      @Override
      public List<String> referees() {
        return cluster.members().stream()
            .filter(Cluster.Member::stores)
            .map(Cluster.Member::node)
            .toList();
      }

      @Override
      public boolean isHeardByAll() {
        return true;
      }

      @Override
      public Optional<Tenants.Word> wordOf(String node) {
        return Optional.ofNullable(words.get(node));
      }

      @Override
      public boolean leavesFixedMark(String node) {
        return false;
      }

      @Override
      public Optional<String> recorded(String name) {
        return Optional.ofNullable(identities.get(name));
      }

      @Override
      public int shardCount() {
        return cluster.shardCount();
      }

      @Override
      public Optional<List<String>> lastSavedIn(int shard) {
        return Optional.ofNullable(cluster.leaderOf(shard))
            .map(lastSaved::get)
            .map(it -> it.get(shard));
      }

      @Override
      public List<List<String>> hearsayOf(int shard) {
        return List.of(); // Its reports outlive their nodes.
      }

      @Override
      public boolean hasMuteLeader(int shard) {
        String leader = cluster.leaderOf(shard);
        return leader != null && !lastSaved.containsKey(leader);
      }

      @Override
      public void tellLastSaved(Map<Integer, List<String>> byShard) {
        lastSaved.put(cluster.self(), byShard);
      }

      @Override
      public void tell(Tenants.Word own) {
        words.put(cluster.self(), own);
        own.proposal().forEach(identities::putIfAbsent);
      }
    };
  }
}
