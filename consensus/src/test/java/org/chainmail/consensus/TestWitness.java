package org.chainmail.consensus;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Positions;

/** Keeps each node's furthest word, as the witnesses do. */
final class TestWitness {
  private final Table<Integer, String, Position> lodged = HashBasedTable.create();
  volatile boolean answers = true;
  volatile Set<String> cutOff = Set.of();
  volatile CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);
  volatile List<String> members = List.of();
  volatile boolean oneIsSilent;
  volatile boolean ignoresWords;
  volatile Function<String, Keepers> keepers = _ -> Keepers.NONE;
  volatile CompletableFuture<Boolean> answerToChanges = CompletableFuture.completedFuture(true);
  final Queue<String> changes = new ConcurrentLinkedQueue<>();
  volatile int earlierShards;
  volatile String unheard = "";

  synchronized void lodge(int shard, String node, Position position) {
    lodged.row(shard).merge(node, position, Positions::max);
  }

  synchronized Map<String, Position> lodgedFor(int shard) {
    return Map.copyOf(lodged.row(shard));
  }

  /** As one node sees it, with the successors of another record. */
  OutsideRecord of(String node, OutsideRecord successors) {
    return new OutsideRecord() {
      @Override
      public CompletableFuture<Boolean> lodge(
          ByteString founding, Map<Integer, Position> words, Panel panel) {
        boolean reached = canLodge(panel);
        if (reached && !ignoresWords) {
          words.forEach((key, word) -> TestWitness.this.lodge(key, node, word));
        }
        return reached ? answer.copy() : CompletableFuture.completedFuture(false);
      }

      @Override
      public CompletableFuture<Boolean> lodgeWith(
          List<ByteString> lasting,
          ByteString founding,
          Map<Integer, Position> words,
          Panel panel) {
        CompletableFuture<Boolean> given = answerToChanges.copy();
        lasting.forEach(change -> changes.add(change.toStringUtf8()));
        return lasting.isEmpty() ? lodge(founding, words, panel) : given;
      }

      @Override
      public boolean canLodge(Panel panel) {
        return !cutOff.contains(node);
      }

      @Override
      public Optional<Map<String, Position>> lodged(ByteString founding, int shard, Panel panel) {
        return heard(shard, panel).filter(_ -> !oneIsSilent);
      }

      @Override
      public Map<String, Position> heardSoFar(ByteString founding, int shard) {
        return heard(shard, Panel.getDefaultInstance()).orElse(Map.of());
      }

      private Optional<Map<String, Position>> heard(int shard, Panel panel) {
        return Optional.of(lodgedFor(shard))
            .filter(_ -> answers && canLodge(panel) && !node.equals(unheard));
      }

      @Override
      public List<String> choosePanel(int shard, List<String> present) {
        return members;
      }

      @Override
      public Keepers keepers() {
        return keepers.apply(node);
      }

      @Override
      public boolean existedBefore(ByteString founding, int shard) {
        return shard < earlierShards;
      }

      @Override
      public OptionalInt successorOf(int shard) {
        return successors.successorOf(shard);
      }
    };
  }
}
