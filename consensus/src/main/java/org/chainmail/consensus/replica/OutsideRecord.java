package org.chainmail.consensus.replica;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.chainmail.consensus.peer.Position;

/** What is known of the shards outside the cluster, and so outlasts its disks. */
public interface OutsideRecord {
  /** For a cluster that stands alone. */
  OutsideRecord NONE =
      new OutsideRecord() {
        @Override
        public void lodge(ByteString cluster, int shard, Position committed) {}

        @Override
        public Optional<Map<String, Position>> lodged(ByteString cluster, int shard) {
          return Optional.of(Map.of());
        }

        @Override
        public OptionalInt successorOf(int shard) {
          return OptionalInt.empty();
        }
      };

  /**
   * Called by a leader before it acts on a commit, and the only call that may block: it does until
   * the position is safe outside, or cannot be made so. {@code cluster} tells one from another.
   */
  void lodge(ByteString cluster, int shard, Position committed);

  /** How far each node says that the shard has come. Empty until all have answered. */
  Optional<Map<String, Position>> lodged(ByteString cluster, int shard);

  /**
   * Whether a cluster that was created with other settings had this shard, open or closed. Ask once
   * {@link #lodged} has answered.
   */
  default boolean existedBefore(ByteString cluster, int shard) {
    return false;
  }

  /** Who has yet to answer, while {@link #lodged} is empty. */
  default String awaited() {
    return "the witnesses";
  }

  /** The shard in which the operator has said that a closed one goes on. */
  OptionalInt successorOf(int shard);
}
