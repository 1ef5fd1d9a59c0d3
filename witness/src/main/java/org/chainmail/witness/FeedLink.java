package org.chainmail.witness;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.chainmail.wire.witness.FeedMark;
import org.chainmail.wire.witness.HeldCopy;
import org.chainmail.wire.witness.Want;

/**
 * Gives another witness all that this one holds of the partitions that the other owns: copies of
 * what has changed since its bookmark, and each later change as it is committed. For the owner's
 * thread.
 */
final class FeedLink extends DialledLink {
  // For each of the owner's batches, so that copying crowds out no reports on either side.
  private static final int LOOKS_AT_A_TIME = 4096;
  private static final int BYTES_AT_A_TIME = 512 << 10;

  /** Batches for listings and removals follow each other at once, and a copy is never urgent. */
  private static final Duration BETWEEN_COPIES = Duration.ofMillis(70);

  private static final int IDS_AT_A_TIME = 512;

  /** Notices wait no longer for the other owner. A listing mends it if that one then takes over. */
  private static final Duration PATIENCE = Duration.ofMillis(300);

  private static final int MOST_UNANSWERED_PROBES = 5;

  private record Unanswered(long bookmark, long sentAtNanos) {}

  private final ConversationStore store;
  private final CopyMaker copies;
  private final Standing standing;
  private final LongSupplier nanoTime;
  private final Runnable onAnswer;
  private final Queue<Unanswered> unanswered = new ArrayDeque<>();
  private final Queue<Integer> partitions = new ArrayDeque<>();
  private final Queue<ConversationId> conversations = new ArrayDeque<>();
  private Iterator<HeldCopy> pieces = Collections.emptyIterator();
  private Iterator<ConversationId> missed = Collections.emptyIterator();
  private Optional<ConversationId> last = Optional.empty();
  private Share wanted = Share.NONE;
  private Share resumed = Share.NONE;
  private Share filled = Share.NONE;
  private long sinceTime;
  private long copyAtNanos;
  private int passes;
  private boolean asked;
  private boolean copying;

  /** Whether a mark has left in this pass. */
  private boolean level;

  /** Its own bookmark at the last commit, and what it had heard from the other by then. */
  private FeedMark committed = FeedMark.getDefaultInstance();

  FeedLink(
      ListedWitness witness,
      String ownName,
      WitnessService.Dialler dialler,
      CopyMaker copies,
      Standing standing,
      LongSupplier nanoTime,
      Runnable onAnswer) {
    super(witness, Errands.newBuilder().setFeeder(ownName).build(), dialler);
    this.store = copies.store();
    this.copies = copies;
    this.standing = standing;
    this.nanoTime = nanoTime;
    this.onAnswer = onAnswer;
  }

  boolean isCopying() {
    return copying;
  }

  void offer(ConversationId conversation, Errand change) {
    if (wanted.covers(conversation)) {
      add(change);
    }
  }

  /** Call it before the store's cut. */
  void copySome() {
    long nowNanos = nanoTime.getAsLong();
    if (nowNanos - copyAtNanos < 0) {
      return;
    }
    copyAtNanos = nowNanos + BETWEEN_COPIES.toNanos();
    int bytes = 0;
    for (int looks = 0;
        hasMore() && isUsable() && looks < LOOKS_AT_A_TIME && bytes < BYTES_AT_A_TIME;
        looks++) {
      if (pieces.hasNext()) {
        Errand copy = Errand.newBuilder().setCopy(pieces.next()).build();
        bytes += copy.getSerializedSize();
        add(copy);
      } else if (missed.hasNext()) {
        Optional.of(missed.next()).filter(resumed::covers).ifPresent(this::beginCopyOf);
      } else if (conversations.isEmpty()) {
        findMore();
      } else {
        beginCopyOf(conversations.remove());
      }
    }
  }

  private boolean hasMore() {
    return pieces.hasNext()
        || missed.hasNext()
        || !conversations.isEmpty()
        || !partitions.isEmpty();
  }

  private void findMore() {
    List<ConversationId> found = store.index().after(partitions.element(), last, IDS_AT_A_TIME);
    conversations.addAll(found);
    last = found.size() < IDS_AT_A_TIME ? Optional.empty() : Optional.of(found.getLast());
    if (last.isEmpty()) {
      partitions.remove();
    }
  }

  private void beginCopyOf(ConversationId id) {
    boolean withFacts = !resumed.covers(id) || store.haveFactsChangedSince(sinceTime, id);
    if (withFacts || store.hasChangedSince(sinceTime, id)) {
      pieces = copies.piecesOf(id, withFacts);
    }
  }

  /**
   * Gives what is to be done once the store's cut has been committed.
   *
   * @param served the partitions of which devices may be told now
   */
  Runnable cut(long bookmark, Share served) {
    boolean finishes = copying && !hasMore();
    if (finishes) {
      copying = false;
      missed = Collections.emptyIterator();
    }
    int pass = passes;
    FeedMark heard = standing.newestMarkOf(witness().name());
    FeedMark place =
        FeedMark.newBuilder()
            .setBookmark(bookmark)
            .setHeard(heard.getBookmark())
            .setHeardOf(heard.getFed())
            .build();
    boolean awaitsAnswer = level && bookmark != committed.getBookmark() && wanted.meets(served);
    if (awaitsAnswer) {
      add(Errand.newBuilder().setMark(markAt(place).setAwaitsAnswer(true)).build());
    }
    Runnable sending = cut();
    return () -> {
      sending.run();
      committed = place;
      if (awaitsAnswer && pass == passes) {
        unanswered.add(new Unanswered(bookmark, nanoTime.getAsLong()));
      } else if (finishes && pass == passes) {
        level = true;
        probe();
      }
    };
  }

  /** Whether the other is about to say that it has the changes through that bookmark. */
  boolean isAwaitedFor(long bookmark) {
    Unanswered oldest = unanswered.peek();
    return oldest != null
        && oldest.bookmark <= bookmark
        && nanoTime.getAsLong() - oldest.sentAtNanos < PATIENCE.toNanos();
  }

  private FeedMark.Builder markAt(FeedMark place) {
    return standing.newMark().mergeFrom(place).setFed(wanted.encode()).setFilled(filled.encode());
  }

  @Override
  void probe() {
    if (level) {
      Errand.Builder mark = Errand.newBuilder().setMark(markAt(committed));
      sendAtOnce(Errands.newBuilder().addErrands(mark).build());
    }
    super.probe();
  }

  @Override
  int patience() {
    return MOST_UNANSWERED_PROBES;
  }

  @Override
  void onLinked() {
    probe();
  }

  @Override
  void take(byte[] frame) throws IOException {
    Want want = Want.parseFrom(frame);
    if (want.getAcknowledges()) {
      unanswered.removeIf(it -> it.bookmark <= want.getBookmark());
      onAnswer.run();
      return;
    }
    Share owned = Share.decode(want.getOwned());
    Share theirs = Share.decode(want.getFilled());
    // What a third witness has filled this one with was not passed on as it came.
    boolean hasMoreToGive = !theirs.plus(filled).includes(owned.filter(standing.filled()::has));
    if (!asked || !owned.equals(wanted) || (level && hasMoreToGive)) {
      begin(owned, want);
    }
    standing.onHandedOver(witness().name(), level ? theirs.filter(wanted::has) : Share.NONE);
  }

  private void begin(Share owned, Want want) {
    reset();
    OptionalLong since = store.bookmarks().timeOf(want.getBookmark());
    asked = true;
    copying = true;
    wanted = owned;
    filled = owned.filter(standing.filled()::has);
    resumed = since.isPresent() ? Share.decode(want.getResumed()).within(owned) : Share.NONE;
    sinceTime = since.orElse(0);
    copyAtNanos = nanoTime.getAsLong();
    // Later changes are passed on as they come, so only those until now need a copy.
    Optional<Iterator<ConversationId>> changed =
        resumed.meets(store.inhabited()) ? store.recent().since(sinceTime) : Optional.empty();
    missed = changed.orElse(Collections.emptyIterator());
    (changed.isPresent() ? owned.minus(resumed) : owned).stream().forEach(partitions::add);
  }

  @Override
  void onUnlinked() {
    reset();
    standing.onHandedOver(witness().name(), Share.NONE);
  }

  private void reset() {
    passes++;
    unanswered.clear();
    asked = false;
    copying = false;
    level = false;
    wanted = Share.NONE;
    partitions.clear();
    conversations.clear();
    pieces = Collections.emptyIterator();
    missed = Collections.emptyIterator();
    last = Optional.empty();
  }
}
