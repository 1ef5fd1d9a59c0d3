package org.chainmail.device.content;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.client.content.Place;
import org.chainmail.device.content.PartsRead.Part;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a conversation's {@link Annotations} and {@link RecentMessages} complete from some index to
 * the head. A correction can come any distance after its original, and in any later part, so
 * nothing can be said of a message until all after it are read.
 */
final class Annotator {
  private final UserId me;
  private final MessageSource source;
  private final PartsRead parts;
  private Annotations annotations = new Annotations(_ -> Optional.empty());
  private RecentMessages recent;
  private @Nullable Message last;
  private long revision;
  private long from;
  private long through = -1;
  private boolean hadAllLaterParts;
  private boolean isDeclaredRead;

  /** How far into each later part it reads. */
  private long wantedLater;

  /** Entries read before {@link #from}, since no member may make a device fetch any number. */
  private long readForVersions;

  Annotator(MessageSource source, UserId me, long wantedLater) {
    this.source = source;
    this.me = me;
    this.wantedLater = wantedLater;
    parts = new PartsRead(source);
    recent = new RecentMessages(me);
  }

  Annotations annotations() {
    return annotations;
  }

  RecentMessages recent() {
    return recent;
  }

  PartsRead parts() {
    return parts;
  }

  Optional<Message> last() {
    return Optional.ofNullable(last);
  }

  long revision() {
    return revision;
  }

  /** What a message of the user in a later part, from any device, says that they had read here. */
  Spans declaredLater() {
    return parts.later().stream()
        .findFirst()
        .filter(_ -> isDeclaredRead)
        .flatMap(next -> next.summary.charter().restored())
        .map(restored -> Spans.of(0, restored.lastAgreed()))
        .orElse(Spans.NONE);
  }

  /** The first index that has been read. */
  long from() {
    return from;
  }

  /** They matter only once there is a call, which spares most readings the question. */
  void takeServices() {
    if (annotations.mayHoldCall()) {
      revision += annotations.setServices(source.services()) ? 1 : 0;
    }
  }

  /** Takes in what is new, or starts again if what was read may now read differently. */
  void advance(Summary summary) {
    if (parts.refresh(summary) || through < 0 || through + 1 < summary.oldest()) {
      parts.forget();
      annotations = new Annotations(new Corrections(parts.ids(), parts::find), parts::whereElse);
      recent = new RecentMessages(me);
      // From the clock, so that a page which outlives the process sees a new revision.
      revision = Math.max(revision + 1, 1000 * source.time().hospitalMillis());
      through = summary.shown();
      from = through + 1;
      last = null;
      isDeclaredRead = false;
      readForVersions = 0;
    }
    while (through < summary.shown()) {
      long end = Math.min(summary.shown(), through + MessageSource.PAGE_ENTRIES);
      read(parts.own(), through + 1, end, item -> takeAsNews(item, this::take));
      through = end;
    }
    parts.later().stream()
        .findFirst()
        .flatMap(next -> next.summary.charter().restored())
        .ifPresent(from -> revision += annotations.onContinuedAfter(from.lastAgreed()) ? 1 : 0);
    parts.later().forEach(this::advanceLater);
    boolean hasAllLaterParts = parts.lastUnread().equals(parts.lastUnreadSoFar());
    revision += hasAllLaterParts == hadAllLaterParts ? 0 : 1;
    hadAllLaterParts = hasAllLaterParts;
    annotations.setLastUnread(parts.lastUnread());
  }

  private void advanceLater(Part part) {
    Spans held = Spans.of(part.summary.oldest(), Math.min(part.summary.shown(), wantedLater));
    for (Spans.Span unread : held.minus(part.read).list()) {
      for (long at = unread.from(); at <= unread.through(); at += MessageSource.PAGE_ENTRIES) {
        long end = Math.min(unread.through(), at + MessageSource.PAGE_ENTRIES - 1);
        read(part, at, end, item -> takeAsNews(item, this::takeFromElsewhere));
      }
    }
  }

  /**
   * Has each later {@link #advance} read another page of the later parts. False once that is all.
   */
  boolean extendIntoLaterParts() {
    Optional<Summary> unfinished =
        parts.later().stream()
            .map(part -> part.summary)
            .filter(part -> wantedLater < part.shown())
            .findFirst();
    if (!parts.later().isEmpty()) {
      wantedLater =
          unfinished
              .map(part -> Math.max(wantedLater, part.oldest()) + MessageSource.PAGE_ENTRIES)
              .orElse(Long.MAX_VALUE);
    }
    return unfinished.isPresent();
  }

  void extendBack(long index) {
    read(parts.own(), index, from - 1, this::take);
    from = Math.min(from, index);
    readForVersions = 0;
    annotations.setLastUnread(parts.lastUnread());
  }

  /**
   * Reads a page further back, if a correction from an index on may have landed after a version
   * that was written later, or continues an alert or a call on a role. False if none is needed, or
   * can be had.
   *
   * @param fetches whether to ask the source for what the device lacks
   */
  boolean seekEarlierVersions(long since, boolean fetches) {
    Place gap = parts.lastUnreadSoFar().orElse(null);
    if (gap == null || !isNeeded(gap, since)) {
      return false;
    }
    Part part = parts.of(gap);
    long oldest = part.summary.oldest();
    long start =
        Math.max(gap.index() < oldest ? 0 : oldest, gap.index() - MessageSource.PAGE_ENTRIES + 1);
    if (gap.index() > part.summary.shown()
        || (readForVersions >= DeviceListener.LOOK_BACK && (start < oldest || !fetches))
        || (start < oldest && (!fetches || part.source.tryBetween(start, start).isEmpty()))) {
      return false;
    }
    read(part, start, gap.index(), this::takeVersion);
    readForVersions += gap.index() - start + 1;
    annotations.setLastUnread(parts.lastUnread());
    revision++;
    return true;
  }

  private boolean isNeeded(Place entry, long since) {
    Summary own = parts.own().summary;
    return annotations.needs(entry, new Place(own.id(), since))
        || annotations.hasCallBegunBy(entry, since, own.duty().isPresent());
  }

  private void read(Part part, long from, long through, Consumer<Item> taker) {
    for (long next = from; next <= through; ) {
      List<Item> page;
      try {
        page = part.source.page(next, through);
      } catch (RuntimeException e) {
        this.through = next > from ? -1 : this.through; // Or a part would be taken in twice.
        throw e;
      }
      long end = page.isEmpty() ? through : page.getLast().index();
      part.onRead(next, end, page);
      page.forEach(taker);
      next = end + 1;
    }
  }

  private void takeAsNews(Item item, Consumer<Item> taker) {
    taker.accept(item);
    revision += bearsOnEarlier(item) ? 1 : 0;
  }

  private static boolean bearsOnEarlier(Item item) {
    return !(item instanceof Message message)
        || Corrections.isIllegible(message)
        || message.content().filter(it -> !it.otherReports().isEmpty()).isPresent()
        || message
            .content()
            .flatMap(Content::cites)
            .filter(cited -> cited.kind() != Citation.Kind.REPLY)
            .isPresent();
  }

  private void takeFromElsewhere(Item item) {
    if (item instanceof Message message) {
      annotations.addFromElsewhere(message);
      isDeclaredRead |= RecentMessages.declaresEarlierParts(message, me);
    } else if (item instanceof MembershipChange change) {
      annotations.addFromElsewhere(change);
    }
  }

  private void takeVersion(Item item) {
    if (item instanceof Message message) {
      annotations.addFromElsewhere(message);
    }
  }

  private void take(Item item) {
    switch (item) {
      case Message message -> take(message);
      case MembershipChange change -> annotations.add(change);
    }
  }

  private void take(Message message) {
    annotations.add(message);
    if (message.payload().filter(Content::isRemark).isEmpty()) {
      recent.add(message);
      last = last == null || last.index() <= message.index() ? message : last;
    }
  }
}
