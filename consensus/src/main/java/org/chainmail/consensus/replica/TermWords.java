package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.replica.LogMarks.Commit;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;

/**
 * The words of one term that this replica has opened. Entries go to the keepers as they go to the
 * followers, so a receipt waits for the slower of the two. Thread-safe.
 */
final class TermWords {
  private record Lodged(Word word, CompletableFuture<Boolean> accepted) {}

  private final ReplicaContext context;
  private final LogMarks marks;
  private final long term;
  private final UncommittedTail tail = new UncommittedTail();

  /** The oldest first. */
  private final Deque<Lodged> lodged = new ArrayDeque<>();

  private final SpareWords spareWords = new SpareWords();

  TermWords(ReplicaContext context, LogMarks marks, long term) {
    this.context = context;
    this.marks = marks;
    this.term = term;
  }

  long term() {
    return term;
  }

  synchronized void onSent(AppendEntriesRequest request) {
    Commit commit = marks.commit();
    if (request.getTerm() == term && isCurrent()) {
      tail.onSent(request);
      lodgeIfFurther(commit);
    }
  }

  /** Gives whether a quorum has accepted all that is committed. */
  synchronized CompletableFuture<Boolean> onCommitted() {
    Commit commit = marks.commit();
    if (!isCurrent()) {
      return CompletableFuture.completedFuture(false);
    }
    Word now = lodgeIfFurther(commit);
    // The next word tells of this commit, but on a quiet shard there may be none.
    if (spareWords.areLeft() && lodgeIfLater(now)) {
      spareWords.onUsed();
    }
    while (lodged.element().word.end().index() < now.committed().index()) {
      lodged.remove();
    }
    return lodged.element().accepted;
  }

  /** Before a spell of leading, since an earlier word may have been refused. */
  synchronized void forgetAnswers() {
    lodged.clear();
  }

  synchronized void tick() {
    Commit commit = marks.commit();
    if (isCurrent()) {
      spareWords.onTick(commit.index());
      lodgeIfLater(lodgeIfFurther(commit));
    }
  }

  synchronized boolean holds(Mark mark) {
    return tail.holds(mark) || marks.holds(mark);
  }

  /** Asked after a commit is read, since that may be a later leader's. */
  private boolean isCurrent() {
    return context.term() == term && marks.lastOpened() == term && !context.isClosed();
  }

  private Word lodgeIfFurther(Commit commit) {
    Word now = tail.after(commit);
    if (lodged.isEmpty() || lodged.getLast().word.end().index() < now.end().index()) {
      lodge(now);
    }
    return now;
  }

  private boolean lodgeIfLater(Word now) {
    boolean later = lodged.getLast().word.committed().index() < now.committed().index();
    if (later) {
      lodge(now);
    }
    return later;
  }

  private void lodge(Word word) {
    ShardWitnesses witnesses = context.witnesses();
    lodged.add(
        new Lodged(
            word, witnesses.keepers().lodge(word, witnesses.panel(), Needs.A_QUORUM, this::holds)));
  }
}
