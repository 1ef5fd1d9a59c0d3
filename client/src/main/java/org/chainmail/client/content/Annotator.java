package org.chainmail.client.content;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a conversation's {@link Annotations} and {@link Roll} complete from some index to the head.
 * A correction can come any distance after its original, so nothing can be said of a message until
 * all after it are read.
 */
final class Annotator {
  /** From the clock, so that a page which outlives the process sees a new revision. */
  private static final AtomicLong REVISIONS = new AtomicLong(System.currentTimeMillis());

  private final Conversation conversation;
  private final UserId me;
  private Annotations annotations = new Annotations(this::stored);
  private Roll roll;
  private @Nullable Message last;
  private long revision;
  private long from;
  private long through = -1;
  private long oldest;
  private int disowning;
  private long lackedOriginal = -1;
  private long awaitingKey = -1;

  Annotator(Conversation conversation, UserId me) {
    this.conversation = conversation;
    this.me = me;
    this.roll = new Roll(me);
  }

  Annotations annotations() {
    return annotations;
  }

  Roll roll() {
    return roll;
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
    if (through < 0
        || through + 1 < oldest
        || lackedOriginal >= oldest
        || disowning != summary.disowning()
        || isUnlocked()) {
      annotations = new Annotations(this::stored);
      roll = new Roll(me);
      revision = REVISIONS.incrementAndGet();
      through = summary.shown();
      from = through + 1;
      disowning = summary.disowning();
      last = null;
      lackedOriginal = -1;
      awaitingKey = -1;
    }
    while (through < summary.shown()) {
      long end = Math.min(summary.shown(), through + Pages.ENTRIES);
      for (Item item : Pages.between(conversation, through + 1, end)) {
        take(item);
        if (bearsOnEarlier(item)) {
          revision = REVISIONS.incrementAndGet();
        }
      }
      through = end;
    }
  }

  void extendBack(long index) {
    Pages.between(conversation, index, from - 1).forEach(this::take);
    from = Math.min(from, index);
  }

  private boolean isUnlocked() {
    return Pages.messageAt(conversation, awaitingKey)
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
    if (!(item instanceof Message message)) {
      return;
    }
    annotations.add(message);
    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
      awaitingKey = Math.max(awaitingKey, message.index());
    }
    if (message.payload().filter(Content::isRemark).isEmpty()) {
      roll.add(message);
      last = last == null || last.index() <= message.index() ? message : last;
    }
  }

  /** Never from the relay: a correction of something ancient must not hold up the rest. */
  private Optional<Message> stored(long index) {
    if (index < oldest) {
      lackedOriginal = Math.max(lackedOriginal, index);
      return Optional.empty();
    }
    return Pages.messageAt(conversation, index);
  }
}
