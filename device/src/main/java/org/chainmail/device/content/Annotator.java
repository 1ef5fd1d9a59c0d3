package org.chainmail.device.content;

import java.util.Optional;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a conversation's {@link Annotations} and {@link RecentMessages} complete from some index to
 * the head. A correction can come any distance after its original, so nothing can be said of a
 * message until all after it are read.
 */
final class Annotator {

  private final MessageSource source;
  private final UserId me;
  private Annotations annotations = new Annotations(this::stored);
  private RecentMessages recent;
  private @Nullable Message last;
  private long revision;
  private long from;
  private long through = -1;
  private long oldest;
  private int disowning;
  private long lackedOriginal = -1;
  private long awaitingKey = -1;
  private Spans readInSuccessor = Spans.NONE;
  private long awaitingKeyInSuccessor = -1;

  /** A list of conversations makes do with the start of a successor, where most answers are. */
  private long wantedInSuccessor = DeviceListener.LOOK_BACK;

  Annotator(MessageSource source, UserId me) {
    this.source = source;
    this.me = me;
    this.recent = new RecentMessages(me);
  }

  Annotations annotations() {
    return annotations;
  }

  RecentMessages recent() {
    return recent;
  }

  Optional<Message> last() {
    return Optional.ofNullable(last);
  }

  long revision() {
    return revision;
  }

  /** The first index that has been read. */
  long from() {
    return from;
  }

  /** Takes in what is new, or starts again if what was read may now read differently. */
  void advance(Summary summary) {
    oldest = summary.oldest();
    Optional<MessageSource> successor = summary.successor().map(source::of);
    if (through < 0
        || through + 1 < oldest
        || lackedOriginal >= oldest
        || disowning != summary.disowning()
        || isUnlocked(source, awaitingKey)
        || successor.filter(next -> isUnlocked(next, awaitingKeyInSuccessor)).isPresent()) {
      annotations = new Annotations(this::stored);
      recent = new RecentMessages(me);
      // From the clock, so that a page which outlives the process sees a new revision.
      revision = Math.max(revision + 1, 1000 * source.nowMillis());
      through = summary.shown();
      from = through + 1;
      disowning = summary.disowning();
      last = null;
      readInSuccessor = Spans.NONE;
      awaitingKeyInSuccessor = -1;
      lackedOriginal = -1;
      awaitingKey = -1;
    }
    while (through < summary.shown()) {
      long end = Math.min(summary.shown(), through + MessageSource.PAGE_ENTRIES);
      for (Item item : source.between(through + 1, end)) {
        take(item);
        if (bearsOnEarlier(item)) {
          revision++;
        }
      }
      through = end;
    }
    successor.ifPresent(this::advanceSuccessor);
  }

  private void advanceSuccessor(MessageSource successor) {
    Summary next = successor.summary();
    next.charter()
        .restored()
        .ifPresent(from -> revision += annotations.onContinuedAfter(from.lastAgreed()) ? 1 : 0);
    Spans held = Spans.of(next.oldest(), Math.min(next.shown(), wantedInSuccessor));
    for (Spans.Span unread : held.minus(readInSuccessor).list()) {
      for (long at = unread.from(); at <= unread.through(); at += MessageSource.PAGE_ENTRIES) {
        long end = Math.min(unread.through(), at + MessageSource.PAGE_ENTRIES - 1);
        Item.messagesIn(successor.between(at, end)).forEach(this::takeFromSuccessor);
        readInSuccessor = readInSuccessor.plus(Spans.of(at, end));
      }
    }
  }

  private void takeFromSuccessor(Message message) {
    annotations.addFromSuccessor(message);
    revision += bearsOnEarlier(message) ? 1 : 0;
    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
      awaitingKeyInSuccessor = Math.max(awaitingKeyInSuccessor, message.index());
    }
  }

  /** Has each later {@link #advance} read another page of it. False once that is all of it. */
  boolean extendInto(Summary successor) {
    boolean hasMore = wantedInSuccessor < successor.shown();
    wantedInSuccessor =
        hasMore
            ? Math.max(wantedInSuccessor, successor.oldest()) + MessageSource.PAGE_ENTRIES
            : Long.MAX_VALUE;
    return hasMore;
  }

  void extendBack(long index) {
    source.between(index, from - 1).forEach(this::take);
    from = Math.min(from, index);
  }

  private static boolean isUnlocked(MessageSource source, long awaitingKey) {
    return source
        .messageAt(awaitingKey)
        .filter(message -> message.legibility() != Message.Legibility.AWAITING_KEY)
        .isPresent();
  }

  private static boolean bearsOnEarlier(Item item) {
    return !(item instanceof Message message)
        || message
            .content()
            .flatMap(Content::cites)
            .filter(cited -> cited.kind() != Citation.Kind.REPLY)
            .isPresent();
  }

  private void take(Item item) {
    switch (item) {
      case Message message -> take(message);
      case MembershipChange change -> annotations.add(change);
    }
  }

  private void take(Message message) {
    annotations.add(message);
    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
      awaitingKey = Math.max(awaitingKey, message.index());
    }
    if (message.payload().filter(Content::isRemark).isEmpty()) {
      recent.add(message);
      last = last == null || last.index() <= message.index() ? message : last;
    }
  }

  /** Never from the relay: a correction of something ancient must not hold up the rest. */
  private Optional<Message> stored(long index) {
    if (index < oldest) {
      lackedOriginal = Math.max(lackedOriginal, index);
      return Optional.empty();
    }
    return source.messageAt(index);
  }
}
