package org.chainmail.consensus.replica;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;

/**
 * What is known of the shards outside the cluster, and so outlasts its disks. Each node has one
 * word for each key, which only rises. {@code cluster} tells one cluster from another. Never
 * blocks.
 */
public interface OutsideRecord {
  /** For a cluster that stands alone. */
  OutsideRecord NONE =
      new OutsideRecord() {
        @Override
        public CompletableFuture<Boolean> lodge(
            ByteString cluster, Map<Integer, Position> words, Panel panel) {
          return CompletableFuture.completedFuture(true);
        }

        @Override
        public Optional<Map<String, Position>> lodged(ByteString cluster, int key, Panel panel) {
          return Optional.of(Map.of());
        }

        @Override
        public OptionalInt successorOf(int shard) {
          return OptionalInt.empty();
        }
      };

  /**
   * Called by a leader before it shows a commit to anyone. Gives false if no receipt may be given
   * for it, because too few witnesses have it.
   */
  CompletableFuture<Boolean> lodge(ByteString cluster, Map<Integer, Position> words, Panel panel);

  /** As {@link #lodge}, with changes that each witness must store before it answers. */
  default CompletableFuture<Boolean> lodgeWith(
      List<ByteString> changes, ByteString cluster, Map<Integer, Position> words, Panel panel) {
    return lodge(cluster, words, panel);
  }

  default Keepers keepers() {
    return Keepers.NONE;
  }

  /** Whether {@link #lodge} is likely to succeed. */
  default boolean canLodge(Panel panel) {
    return true;
  }

  /** The members that a shard's panel should have, given those that it has. */
  default List<String> choosePanel(int shard, List<String> members) {
    return members;
  }

  /** Each node's word. Empty until {@link WitnessRule#exposeAnyRollback enough} have answered. */
  Optional<Map<String, Position>> lodged(ByteString cluster, int key, Panel panel);

  /** The same, by the witnesses that have answered so far. */
  default Map<String, Position> heardSoFar(ByteString cluster, int key) {
    return lodged(cluster, key, Panel.getDefaultInstance()).orElse(Map.of());
  }

  /**
   * Whether a cluster that was created with other settings had this shard, open or closed. Ask once
   * {@link #lodged} has answered.
   */
  default boolean existedBefore(ByteString cluster, int shard) {
    return false;
  }

  /** Who has yet to answer, while {@link #lodged} is empty. */
  default String awaited(Panel panel) {
    return "the witnesses";
  }

  /** Who does not answer, while {@link #canLodge} is false. */
  default String unreached(Panel panel) {
    return "the witnesses";
  }

  /** An operator has given her word that this node was not resumed from a snapshot. */
  default void onVouched() {}

  /** Every witness that does not answer this node, by name if that is known. */
  default List<String> silentWitnesses() {
    return List.of();
  }

  /** The shard in which the operator has said that a closed one goes on. */
  OptionalInt successorOf(int shard);
}
