package org.chainmail.consensus;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;

/** The three keepers of shard 0. A node asks them in order, and no more of them than it needs. */
final class TestKeepers {
  static final List<String> NAMES = List.of("w1", "w2", "w3");

  volatile boolean inUse = true;
  volatile Set<String> down = Set.of();
  volatile Set<String> unableToFence = Set.of();

  /** Words that are refused unseen, as if their leader had died first. */
  volatile Predicate<Word> lost = _ -> false;

  volatile CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);
  private final Map<String, Kept> kept = new HashMap<>();
  private final Map<String, List<Word>> told = new HashMap<>();

  synchronized Kept at(String keeper) {
    return kept.getOrDefault(keeper, Kept.NOTHING);
  }

  synchronized void set(String keeper, Kept held) {
    kept.put(keeper, held);
  }

  Word latest() {
    return OpeningRule.latest(NAMES.stream().map(name -> at(name).word()).toList());
  }

  /** As when a node starts. What its last process was told is gone. */
  synchronized void greet(String node) {
    told.remove(node);
    up().forEach(keeper -> tell(node, at(keeper).word()));
  }

  synchronized void tell(String node, Word word) {
    List<Word> all = new ArrayList<>(told.getOrDefault(node, List.of()));
    all.add(word);
    long highest = OpeningRule.latest(all).ballot();
    told.put(
        node, all.stream().filter(it -> it.ballot() == highest && highest > 0).distinct().toList());
  }

  private List<String> up() {
    return NAMES.stream().filter(name -> !down.contains(name)).toList();
  }

  private boolean askInTurn(Keepers.Ask ask, Predicate<String> accepts) {
    int needed = ask.needs() == Keepers.Needs.ALL ? 3 : 2;
    for (String keeper : up()) {
      needed -= needed > 0 && accepts.test(keeper) ? 1 : 0;
    }
    return needed == 0;
  }

  private synchronized Keepers.Answers fence(String node, Keepers.Ask ask, long ballot) {
    Map<String, Kept> answers = new HashMap<>();
    boolean enough =
        !unableToFence.contains(node)
            && askInTurn(
                ask,
                keeper -> {
                  Optional<Kept> fenced = at(keeper).fence(ballot);
                  fenced.ifPresent(it -> set(keeper, it));
                  answers.put(keeper, at(keeper));
                  tell(node, at(keeper).word());
                  return fenced.isPresent() || ballot == 0;
                });
    return new Keepers.Answers(enough, answers);
  }

  private boolean swap(String node, String keeper, Word word, Predicate<Mark> mayReplace) {
    Word held = at(keeper).word();
    boolean may = held.ballot() != word.ballot() || mayReplace.test(held.end());
    synchronized (this) {
      Optional<Kept> next = at(keeper).accept(word, held.end()).filter(_ -> may);
      next.ifPresentOrElse(it -> set(keeper, it), () -> tell(node, at(keeper).word()));
      return next.isPresent();
    }
  }

  /** As one node sees them. */
  Keepers of(String node) {
    return new Keepers() {
      @Override
      public boolean areInUse() {
        return inUse;
      }

      @Override
      public CompletableFuture<Answers> fence(Ask ask, long ballot) {
        return CompletableFuture.completedFuture(TestKeepers.this.fence(node, ask, ballot));
      }

      @Override
      public CompletableFuture<Boolean> lodge(Ask ask, Word word, Predicate<Mark> mayReplace) {
        return !lost.test(word) && askInTurn(ask, keeper -> swap(node, keeper, word, mayReplace))
            ? answer.copy()
            : CompletableFuture.completedFuture(false);
      }

      @Override
      public List<Word> told(ByteString cluster, int shard) {
        synchronized (TestKeepers.this) {
          return told.getOrDefault(node, List.of());
        }
      }

      @Override
      public void dropEntries(int shard) {}
    };
  }
}
