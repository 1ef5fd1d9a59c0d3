package org.chainmail.device.content;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Latest;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Sight;
import org.chainmail.client.content.Unread;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * One user's reading of one conversation: what stands, what is owed, what is unread and what their
 * next message crosses. The page, the command line and bots all ask here. Keep one for as long as
 * it is needed, since it reads each message once. Thread-safe if its source is.
 */
public class ConversationReading {
  private static final int FIRST_STEP = 16;

  /**
   * All that a list of conversations shows of one.
   *
   * @param last the newest message that is not a remark
   * @param annotations complete for that message, and for those of this shift
   */
  public record Overview(Optional<Message> last, Unread unread, Annotations annotations) {}

  private final UserId me;
  private final MessageSource source;

  private final LongConsumer prefetch;
  private final Annotator annotator;
  private final Map<ConversationId, MessageSource> others = new ConcurrentHashMap<>();
  private final Map<ConversationId, ConversationReading> ofEarlierParts = new HashMap<>();

  public ConversationReading(UserId me, MessageSource source) {
    this(me, source, source::prefetch);
  }

  /** {@code prefetch} chooses when to call the source's. */
  public ConversationReading(UserId me, MessageSource source, LongConsumer prefetch) {
    // A list of conversations makes do with the start of a later part, where most answers are.
    this(me, source, prefetch, DeviceListener.LOOK_BACK);
  }

  private ConversationReading(
      UserId me, MessageSource source, LongConsumer prefetch, long wantedLater) {
    this.prefetch = prefetch;
    this.me = me;
    this.source = source;
    this.annotator = new Annotator(source, me, wantedLater);
  }

  /** Of this part, or of a later one, whose keeper keeps all that came before. */
  boolean isKeeper() {
    ConversationId own = source.summary().id();
    List<ConversationId> parts = source.parts();
    return parts.subList(parts.indexOf(own), parts.size()).stream()
        .anyMatch(part -> source.of(part).summary().charter().isKeeper(me));
  }

  /** Changes when messages that were already read may now read differently. */
  public synchronized long revision() {
    return annotator.revision();
  }

  /**
   * Complete from an index on, through every later part. What the device lacks is fetched, in time
   * if the source waits. Until it is there, the annotations say which messages {@linkplain
   * Annotations#mayBeCorrected may be corrected}. Other calls get in between pages, so a long read
   * delays none.
   */
  public Annotations annotationsSince(long index, Summary summary) {
    DeviceTime time = source.time();
    unfetchedLaterParts(summary).forEach(this::fetchWhole);
    while (true) {
      synchronized (this) {
        if (!readTowards(index, summary)) {
          return annotations(summary, time);
        }
      }
    }
  }

  /** The later parts whose start the device lacks. A correction can lie anywhere there. */
  public List<ConversationId> unfetchedLaterParts(Summary summary) {
    if (summary.successor().isEmpty()) {
      return List.of();
    }
    List<ConversationId> parts = source.parts();
    return parts.subList(parts.indexOf(summary.id()) + 1, parts.size()).stream()
        .filter(part -> source.of(part).summary().oldest() > 0)
        .toList();
  }

  private void fetchWhole(ConversationId id) {
    MessageSource part = others.computeIfAbsent(id, source::of);
    long oldest;
    do {
      oldest = part.summary().oldest();
    } while (part.tryBetween(0, 0).isEmpty() && part.summary().oldest() < oldest);
  }

  /** Reads one more page for {@link #annotationsSince}. False if none was left. */
  public synchronized boolean readTowards(long index, Summary summary) {
    annotator.advance(summary);
    if (annotator.extendIntoLaterParts()) {
      return true;
    }
    if (annotator.from() > index) {
      annotator.extendBack(Math.max(index, annotator.from() - MessageSource.PAGE_ENTRIES));
      return true;
    }
    return annotator.seekEarlierVersions(index, /* fetches= */ true);
  }

  /** For a message of this part. {@code unsent} is what the user has written that may yet land. */
  public Latest latest(Message anyVersion, List<Content> unsent) {
    return annotationsSince(anyVersion.index(), source.summary()).latest(anyVersion, unsent);
  }

  /**
   * Makes a {@linkplain Content#correcting draft} the next version of its message. Ask the reading
   * of the part that holds the version which it cites.
   *
   * @param unsent what the user has written that may yet land
   */
  public Content written(Content draft, List<Content> unsent) {
    return written(draft, unsent, Duration.ZERO);
  }

  /** The same, for one that its author wrote some time ago. */
  public Content written(Content draft, List<Content> unsent, Duration age) {
    Summary summary = source.summary();
    long cited = Math.max(summary.oldest(), draft.corrects().orElseThrow().index());
    annotationsSince(cited, summary);
    synchronized (this) {
      Annotations annotations = annotationsSince(cited, summary);
      List<PartsRead.Part> later = annotator.parts().later();
      Summary newest = later.isEmpty() ? summary : later.getLast().summary;
      Place head = new Place(newest.id(), Math.max(0, newest.shown()));
      return annotations.written(
          draft, me, unsent, head, source.time().hospitalMillis() - age.toMillis());
    }
  }

  /**
   * From what the device has. Anything more that it needs is fetched, and the conversation changes.
   */
  public synchronized Overview overview(Summary summary) {
    ReadMark mark = source.readMark();
    DeviceTime time = source.time();
    long earliestMillis = time.earliestMillis();
    Spans settled =
        mark.seen().plus(beforeAdmission(summary)).plus(Spans.of(0, mark.setAside() - 1));
    LongPredicate needsMore =
        from ->
            annotator.recent().oldThrough(earliestMillis) < 0
                || (!unexamined(settled, from - 1).isEmpty()
                    && unreadCount(settled) < Unread.MOST_COUNTED);
    boolean complete = lookBack(summary, needsMore);
    if (!complete && summary.oldest() > horizon(summary)) {
      prefetch.accept(Math.max(horizon(summary), summary.oldest() - MessageSource.PAGE_ENTRIES));
    }
    while (annotator.seekEarlierVersions(annotator.from(), /* fetches= */ false)) {
      // An urgent correction calls nobody if a version that landed before it was written later.
    }
    long unchecked = complete ? 0 : annotator.from() - 1 - beforeAdmission(summary).last();
    Spans spans = unseen(settled).plus(unexamined(settled, examinedFrom() - 1));
    return new Overview(
        annotator.last(),
        new Unread(
            unreadCount(settled),
            annotator.recent().mentionsIn(spans),
            spans,
            Math.max(0, unchecked)),
        annotations(summary, time));
  }

  /** Records that these entries have been before the user's eyes. True if that is news. */
  public synchronized boolean saw(Spans spans) {
    Summary summary = source.summary();
    annotator.advance(summary);
    Spans seen = source.readMark().seen().plus(spans.through(summary.shown()));
    // Whatever lies between that nobody needs to read is taken in, so that a mark stays short.
    Spans between = Spans.of(examinedFrom(), seen.last()).minus(annotator.recent().unseen(seen));
    return source.addToReadMark(new ReadMark(seen.plus(between), 0));
  }

  /** Stops counting the entries through an index as unread, without saying that they were read. */
  public boolean setAside(long through) {
    long shown = source.summary().shown();
    return source.addToReadMark(new ReadMark(Spans.NONE, Math.clamp(through, -1, shown) + 1));
  }

  /**
   * What a message that is written now should declare.
   *
   * @param also what the author has been given besides what their mark holds
   * @param head the newest index that they could have known of
   */
  public Sight sight(ReadMark also, long head) {
    ConversationId own = source.summary().id();
    return sight(part -> part.equals(own) ? also : ReadMark.NONE, head);
  }

  /** The same, with what the author has been given of each part. */
  public synchronized Sight sight(Function<ConversationId, ReadMark> also, long head) {
    Summary summary = source.summary();
    ReadMark mark = source.readMark().plus(also.apply(summary.id()));
    long earliestMillis = source.time().earliestMillis();
    Spans unseen = unseenOrUnexamined(mark, summary, earliestMillis);
    Spans ahead =
        unseen.minus(Spans.of(0, known(mark.seen().plus(beforeAdmission(summary))).last()));
    long reached = ahead.isEmpty() ? summary.shown() : ahead.list().getFirst().from() - 1;
    reached = Math.max(0, Math.min(reached, head));
    return new Sight(
        reached,
        unseen.minus(excused(mark, summary, earliestMillis)).through(reached),
        missesEarlierPart(also, mark.setAside() > 0, summary));
  }

  private Spans unseenOrUnexamined(ReadMark mark, Summary summary, long earliestMillis) {
    Spans seen = mark.seen().plus(beforeAdmission(summary));
    lookBack(
        summary,
        from ->
            !unexamined(seen, from - 1).minus(excused(mark, summary, earliestMillis)).isEmpty()
                && unreadCount(seen) < Unread.MOST_COUNTED);
    return unseen(seen).plus(unexamined(seen, examinedFrom() - 1));
  }

  /**
   * Whether a message that is written now crosses one from before the restore that led here.
   *
   * @param setAside whether the user has set aside what came before some later message
   */
  private boolean missesEarlierPart(
      Function<ConversationId, ReadMark> also, boolean setAside, Summary summary) {
    Charter.Restored restored = summary.charter().restored().orElse(null);
    if (restored == null || horizon(summary) > 0 || beforeAdmission(summary).last() > 0) {
      return false;
    }
    lookBack(summary, _ -> !annotator.recent().declaredEarlierParts());
    boolean declared = annotator.recent().declaredEarlierParts();
    if (annotator.parts().earlier().isEmpty()) {
      return !declared;
    }
    ConversationReading old =
        ofEarlierParts.computeIfAbsent(
            restored.predecessor(),
            id -> {
              MessageSource part = source.of(id);
              return new ConversationReading(me, part, part::prefetch, /* wantedLater= */ -1);
            });
    Summary before = old.source.summary();
    ReadMark mark =
        old.source
            .readMark()
            .plus(also.apply(before.id()))
            .plus(
                new ReadMark(
                    Spans.of(0, declared ? restored.lastAgreed() : -1),
                    setAside ? before.shown() + 1 : 0));
    long earliestMillis = source.time().earliestMillis();
    Spans unseen = old.unseenOrUnexamined(mark, before, earliestMillis);
    return !unseen.minus(old.excused(mark, before, earliestMillis)).isEmpty()
        || (!declared
            && (before.head().index() < restored.lastAgreed()
                || old.missesEarlierPart(also, mark.setAside() > 0, before)));
  }

  /** What is skipped without crossing: set aside and over a shift old, or past the bound. */
  private Spans excused(ReadMark mark, Summary summary, long earliestMillis) {
    long old = Math.min(mark.setAside() - 1, annotator.recent().oldThrough(earliestMillis));
    return Spans.of(0, Math.max(old, horizon(summary) - 1));
  }

  /** False if more is needed than the device has, or than lies within the bound. */
  private boolean lookBack(Summary summary, LongPredicate needsMore) {
    annotator.advance(summary);
    long floor = Math.max(summary.oldest(), horizon(summary));
    int step = FIRST_STEP;
    while (annotator.from() > 0 && needsMore.test(annotator.from())) {
      if (annotator.from() <= floor) {
        return false;
      }
      annotator.extendBack(Math.max(floor, annotator.from() - step));
      step = Math.min(2 * step, MessageSource.PAGE_ENTRIES);
    }
    return true;
  }

  private static long horizon(Summary summary) {
    return Math.max(0, summary.shown() - DeviceListener.LOOK_BACK);
  }

  private long examinedFrom() {
    return Math.max(annotator.from(), annotator.recent().forgottenThrough() + 1);
  }

  private Spans known(Spans seen) {
    return seen.plus(annotator.recent().declared()).plus(annotator.declaredLater());
  }

  private Spans unseen(Spans seen) {
    return annotator.recent().unseen(known(seen));
  }

  private Spans unexamined(Spans seen, long through) {
    return Spans.of(0, through).minus(known(seen));
  }

  private int unreadCount(Spans seen) {
    return annotator.recent().count(unseen(seen), Unread.MOST_COUNTED);
  }

  /** For a former member, that is everything. */
  private Spans beforeAdmission(Summary summary) {
    Access.Member member = summary.members().get(me);
    return Spans.of(0, member == null ? summary.shown() : member.admittedAt());
  }

  private static Map<UserId, Access.Member> answerable(Summary part) {
    return Maps.filterKeys(
        part.members(), user -> !part.unconfirmed().contains(user) && !part.isOnlyKeeper(user));
  }

  private Annotations annotations(Summary summary, DeviceTime time) {
    long earliestMillis = time.earliestMillis();
    annotator.takeServices();
    annotator.annotations().setTime(time.hospitalMillis());
    annotator
        .annotations()
        .setLaterParts(
            annotator.parts().later().stream()
                .map(part -> new Annotations.LaterPart(part.summary.id(), answerable(part.summary)))
                .toList());
    annotator
        .annotations()
        .update(answerable(summary), annotator.recent().oldThrough(earliestMillis), summary.duty());
    boolean isBackup = summary.duty().filter(role -> role.nextCalled().contains(me)).isPresent();
    annotator
        .annotations()
        .setBackupsUnsent(isBackup ? source.unsent().stream().map(Unsent::id).toList() : List.of());
    return annotator.annotations();
  }
}
