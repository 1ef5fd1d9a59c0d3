package org.chainmail.consensus.keeping;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;

/**
 * The witnesses, as they keep one {@link Kept} for each shard. They answer once it is synced. Any
 * replica may ask, whether or not it leads. Thread-safe, and never blocks.
 */
public interface Keepers {
  /** For a cluster that stands alone. */
  Keepers NONE =
      new Keepers() {
        @Override
        public boolean areInUse() {
          return false;
        }

        @Override
        public CompletableFuture<Answers> fence(Ask ask, long ballot) {
          return CompletableFuture.completedFuture(new Answers(true, Map.of()));
        }

        @Override
        public CompletableFuture<Boolean> lodge(Ask ask, Word word, Predicate<Mark> mayReplace) {
          return CompletableFuture.completedFuture(true);
        }

        @Override
        public List<Word> told(ByteString cluster, int shard) {
          return List.of();
        }

        @Override
        public void dropEntries(int shard) {}
      };

  enum Needs {
    /** As many as a receipt does. */
    A_QUORUM,
    /** As many as a restart does. */
    ALL
  }

  record Ask(ByteString cluster, int shard, Panel panel, Needs needs) {}

  /**
   * What came of asking.
   *
   * @param enough whether those that were needed have promised
   * @param byKeeper what each that answered now holds, though it refused
   */
  record Answers(boolean enough, Map<String, Kept> byKeeper) {
    public long highestPromise() {
      return byKeeper.values().stream().mapToLong(Kept::promised).max().orElse(0);
    }
  }

  /** From level 4. */
  boolean areInUse();

  /**
   * Has keepers refuse lower ballots from now on, and reads them. Ballot 0 only reads. Completes
   * once enough have promised, or too few are left that can.
   */
  CompletableFuture<Answers> fence(Ask ask, long ballot);

  /**
   * Gives whether enough have accepted this word, or a later one of its ballot from this node.
   *
   * @param mayReplace is asked about the end of each word of the same ballot that a keeper holds
   */
  CompletableFuture<Boolean> lodge(Ask ask, Word word, Predicate<Mark> mayReplace);

  /**
   * The words of the highest ballot that any keeper has told this node of: as a link began or ended
   * a silence, in answer to a fence, or with a refusal. It is the same object until there is news.
   */
  List<Word> told(ByteString cluster, int shard);

  /** The shard is closed, so nobody will adopt its entries. */
  void dropEntries(int shard);
}
