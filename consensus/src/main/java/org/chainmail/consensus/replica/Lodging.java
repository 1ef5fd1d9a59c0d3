package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.chainmail.consensus.keeping.Keepers.Answers;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.consensus.peer.Opening;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.OpeningEntry;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a leader gets the witnesses behind its commits. From level 4 it opens each term with the
 * keepers, and lodges {@link TermWords}. Before that, and once the shard is closed, it lodges only
 * its node's own word. See journal/receipts-in-one-round.md. Thread-safe.
 */
final class Lodging {
  private static final Logger log = LoggerFactory.getLogger(Lodging.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ReplicaContext context;
  private final LogMarks marks = new LogMarks();

  /** Accepted by the keepers, and not yet in the node's own word. */
  private final AtomicReference<@Nullable Position> untold = new AtomicReference<>();

  private volatile @Nullable TermWords words;
  private volatile boolean refuted;

  Lodging(ReplicaContext context) {
    this.context = context;
  }

  LogMarks marks() {
    return marks;
  }

  /** Whether a keeper holds what may have had a receipt, and this log went on without it. */
  boolean isRefuted() {
    return refuted && !context.isClosed();
  }

  /** A node may not have heard that the level has risen, but then its log has an opening. */
  private boolean usesKeepers() {
    return !context.isClosed() && (marks.lastOpened() > 0 || keepers().areInUse());
  }

  boolean mustOpen(long term) {
    return usesKeepers() && marks.lastOpened() != term;
  }

  /** Fences the keepers and gives the entry to propose. Blocks. All earlier terms are applied. */
  Optional<ByteBuffer> open(long term) {
    if (context.witnesses().areOutOfReach()
        || !fence(term, Needs.A_QUORUM).enough()
        || (keepers().mayHaveMissedATail(marks.lastOpened()) && !fence(term, Needs.ALL).enough())) {
      return Optional.empty();
    }
    List<Word> heard = keepers().told().stream().map(Lodging::asFarAsItHasCommands).toList();
    if (OpeningRule.latest(heard).ballot() > term) {
      return Optional.empty();
    }
    Optional<List<Entry>> adopted = OpeningRule.toAdopt(marks, heard);
    if (adopted.isEmpty()) {
      onRefuted();
    } else if (!adopted.get().isEmpty()) {
      log.info("{} adopts {} entries from the witnesses", context, adopted.get().size());
    }
    Opening opening =
        Opening.newBuilder()
            .setTerm(term)
            .setLeader(context.self())
            .setNonce(RANDOM.nextLong())
            .build();
    return adopted
        .map(entries -> ByteString.copyFrom(entries.stream().map(Entry::command).toList()))
        .map(commands -> OpeningEntry.encode(opening, commands));
  }

  private static Word asFarAsItHasCommands(Word word) {
    return new Word(
        word.ballot(),
        word.committed(),
        word.tail().stream().takeWhile(entry -> !entry.command().isEmpty()).toList());
  }

  private Answers fence(long ballot, Needs needs) {
    return keepers().fence(ballot, context.witnesses().panel(), needs).join();
  }

  /**
   * After a refusal. The keepers may have promised a term that no replica remembers. It is taken
   * only once a quorum has, so that every restart hears of it. Blocks.
   */
  void catchUpWithKeepers(long term, RaftNode node) {
    if (!usesKeepers() || refuted || context.witnesses().areOutOfReach()) {
      return;
    }
    Answers answers = fence(term, Needs.A_QUORUM);
    long promised =
        Math.max(
            OpeningRule.latest(keepers().told()).ballot(),
            answers.enough() ? 0 : answers.highestPromise());
    if (promised > term && fence(promised, Needs.A_QUORUM).enough()) {
      context.inLane(() -> node.takeTerm(promised));
    }
  }

  /** Before each spell of leading. */
  void onLeading(long term) {
    TermWords known = words;
    if (known != null && known.term() == term) {
      known.forgetAnswers();
    } else {
      words = marks.lastOpened() == term ? new TermWords(context, marks, term) : null;
    }
  }

  void onSent(AppendEntriesRequest request) {
    TermWords known = words;
    if (known != null && request.getEntriesCount() > 0) {
      known.onSent(request);
    }
  }

  /** Gives whether enough witnesses stand behind that commit, which is the last. */
  CompletableFuture<Boolean> lodge(Position committed) {
    TermWords known = words;
    if (known == null || context.isClosed()) {
      return lodgeOwnWord(committed);
    }
    CompletableFuture<Boolean> accepted =
        known.onCommitted().thenApply(kept -> agreesWithKeepers(known) && kept);
    // A restart must hear that the panel is changing.
    return context.witnesses().panel().getFormerCount() > 0
        ? accepted.thenCompose(
            kept -> kept ? lodgeOwnWord(committed) : CompletableFuture.completedFuture(false))
        : accepted.thenApply(
            kept -> {
              if (kept) {
                untold.set(committed);
              }
              return kept;
            });
  }

  private CompletableFuture<Boolean> lodgeOwnWord(Position committed) {
    return context.witnesses().lodge(committed, List.of());
  }

  /** A leader that was resumed from a snapshot hears of what it has since lodged. */
  private boolean agreesWithKeepers(TermWords own) {
    for (Word told : keepers().told()) {
      if (told.ballot() > own.term()) {
        return false;
      }
      if (told.ballot() == own.term() && !own.holds(told.end())) {
        // A log that is only behind may yet catch up, so the best log decides whether to close.
        if (told.committed().index() <= marks.commit().index()) {
          onRefuted();
        }
        return false;
      }
    }
    return true;
  }

  private void onRefuted() {
    if (!refuted) {
      log.error("{} lacks what the witnesses may have let a receipt out for", context);
    }
    refuted = true;
  }

  /** The node's own word follows, and so names only what a quorum has accepted. */
  void tick(boolean leads) {
    TermWords known = words;
    if (known != null && leads && agreesWithKeepers(known)) {
      known.tick();
    }
    Position committed = untold.getAndSet(null);
    if (committed != null && !context.isClosed()) {
      var _ = lodgeOwnWord(committed);
    }
  }

  private ShardKeepers keepers() {
    return context.witnesses().keepers();
  }
}
