package org.chainmail.relay.lodging;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.chainmail.consensus.keeping.Keepers.Ask;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.witness.KeeperAnswer;
import org.chainmail.wire.witness.KeeperRequest;
import org.chainmail.wire.witness.SignedWord;
import org.chainmail.wire.witness.Swap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's words of one ballot, on their way to the keepers. Only the last is ever sent. Each
 * swap names the one before it on that link, so none waits for an answer. For one event loop.
 */
final class ShardSwaps {
  /**
   * The first on a new link is a guess, and one that was late on the old link may pass the next.
   */
  private static final int MOST_REFUSALS = 2;

  /** What one keeper holds, if it accepts all that it was sent. Words are counted from 1. */
  private static final class Cursor {
    Word held = Word.NONE;
    long sent;
    long kept;
    long refused;
    boolean fenced;
    int refusalsInARow;

    /** Swaps that were sent before a refusal came are refused with it. */
    int attempt;
  }

  private final class Lodged extends Errand {
    private final long number = count;
    private final CompletableFuture<Boolean> done;

    Lodged(Ask ask, CompletableFuture<Boolean> done) {
      super(ask.panel(), ask.needs());
      this.done = done;
    }

    @Override
    void sendTo(WitnessLink link) {
      if (cursorOf(link).sent < number) {
        update(link);
      }
    }

    @Override
    boolean isKeptBy(WitnessLink link) {
      return cursorOf(link).kept >= number;
    }

    @Override
    boolean isRefusedBy(WitnessLink link) {
      return cursorOf(link).fenced || cursorOf(link).refused >= number;
    }

    @Override
    void finish(boolean kept) {
      open.remove(this);
      done.complete(kept);
    }
  }

  private final Signer signer;
  private final Errands errands;
  private final ToldWords told;
  private final Map<WitnessLink, Cursor> cursors = new HashMap<>();
  private final Set<Lodged> open = new LinkedHashSet<>();
  private final Map<Mark, ByteString> digests = new HashMap<>();
  private Ask ask;
  private Word word = Word.NONE;
  private Predicate<Mark> mayReplace = _ -> false;
  private @Nullable SignedWord signed;
  private long count;

  ShardSwaps(Ask ask, Signer signer, Errands errands, ToldWords told) {
    this.ask = ask;
    this.signer = signer;
    this.errands = errands;
    this.told = told;
  }

  long ballot() {
    return word.ballot();
  }

  Errand lodge(Ask asked, Word next, Predicate<Mark> replaces, CompletableFuture<Boolean> done) {
    ask = asked;
    word = next;
    mayReplace = replaces;
    signed = null;
    count++;
    Lodged errand = new Lodged(asked, done);
    open.add(errand);
    return errand;
  }

  /**
   * Tells those that no receipt needed. A word that nobody awaits goes only once its entries are
   * committed, so that a deposed leader leaves none behind that could outlast their erasure.
   */
  void tick(List<WitnessLink> links) {
    cursors.keySet().removeIf(WitnessLink::hasEnded);
    if (word.tail().isEmpty() || !open.isEmpty()) {
      links.forEach(this::update);
    }
  }

  private Cursor cursorOf(WitnessLink link) {
    return cursors.computeIfAbsent(link, _ -> new Cursor());
  }

  private void update(WitnessLink link) {
    Cursor cursor = cursorOf(link);
    if (cursor.sent == count || cursor.fenced || !link.hasRoom()) {
      return;
    }
    cursor.sent = count;
    Word held = cursor.held;
    if (held.ballot() == word.ballot() && !mayReplace(held.end())) {
      cursor.refused = count;
      return;
    }
    Swap.Builder swap =
        Swap.newBuilder().setWord(signed()).setReplaced(KeeperFrames.mark(held.end()));
    word.tail().stream()
        .dropWhile(entry -> hasCommand(held, entry.mark()))
        .forEach(entry -> swap.addCommands(entry.command()));
    cursor.held = word;
    long number = count;
    int attempt = cursor.attempt;
    link.ask(
        KeeperRequest.newBuilder().setSwap(swap).build(),
        answer -> onAnswer(link, cursor, number, attempt, answer));
  }

  private boolean mayReplace(Mark end) {
    return end.equals(word.end()) || (end.index() < word.end().index() && mayReplace.test(end));
  }

  private static boolean hasCommand(Word held, Mark mark) {
    return held.tail().stream().anyMatch(it -> it.mark().equals(mark) && !it.command().isEmpty());
  }

  private SignedWord signed() {
    if (signed == null) {
      digests.keySet().removeIf(mark -> mark.index() <= word.committed().index());
      signed = SignedWords.word(ask, word, this::digestOf, signer);
    }
    return signed;
  }

  private ByteString digestOf(Entry entry) {
    return digests.computeIfAbsent(entry.mark(), _ -> SignedWords.digest(entry.command()));
  }

  private void onAnswer(
      WitnessLink link, Cursor cursor, long number, int attempt, KeeperAnswer answer) {
    if (answer.getDone()) {
      cursor.kept = Math.max(cursor.kept, number);
      cursor.refusalsInARow = 0;
      errands.settle(open.stream().filter(errand -> errand.number <= number).toList());
      return;
    }
    Kept kept =
        told.note(
            link.address(), answer.getRecord(), new ToldWords.Shard(ask.cluster(), ask.shard()));
    if (attempt == cursor.attempt) {
      cursor.attempt++;
      cursor.held = kept.word();
      cursor.fenced = kept.promised() > word.ballot();
      if (++cursor.refusalsInARow > MOST_REFUSALS) {
        cursor.refused = cursor.sent;
      } else {
        cursor.sent = cursor.kept;
        update(link);
      }
      errands.onRefused(open);
    }
  }
}
