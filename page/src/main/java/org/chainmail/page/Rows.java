package org.chainmail.page;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Version;
import org.chainmail.client.text.Legible;
import org.chainmail.device.content.MessageSource;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.protocol.UserId;

/** Turns one stretch of a conversation into the rows of the timeline. */
final class Rows {
  /** Each crossed row decrypts this many entries at most, in the thread that also sends. */
  static final int CROSSED_REACH = 64;

  private static final int CROSSED_QUOTED = 3;

  /**
   * Where the messages that rows quote come from.
   *
   * @param oldest the first index that may be quoted; never one that the relay would have to supply
   * @param excerptsSince for quoting any message from an index on
   */
  record Source(
      MessageSource messages,
      long oldest,
      LongFunction<Excerpts> excerptsSince,
      Function<Message, List<Long>> crossedBy,
      Function<Place, Optional<Shown.Excerpt>> beforeRestore) {}

  private final Source source;
  private final People people;
  private final UserId me;
  private final Map<Long, Item> atHand = new HashMap<>();
  private Excerpts excerpts;
  private long quotableFrom;

  /** {@code excerpts} serves for the rows themselves. */
  Rows(Source source, Excerpts excerpts, UserId me) {
    this.source = source;
    this.excerpts = excerpts;
    this.people = excerpts.people();
    this.me = me;
  }

  List<Shown.Row> of(List<Item> items) {
    items.forEach(item -> atHand.put(item.index(), item));
    quotableFrom = items.isEmpty() ? 0 : items.getFirst().index();
    return items.stream().filter(Rows::hasRow).map(this::rowOrExcuse).toList();
  }

  private static boolean hasRow(Item item) {
    return !(item instanceof Message message)
        || message.content().filter(it -> it.isRemark() && !it.isAcknowledgement()).isEmpty();
  }

  /** One row that cannot be made must take neither the others nor its own Acknowledge with it. */
  private Shown.Row rowOrExcuse(Item item) {
    try {
      return row(item);
    } catch (RuntimeException e) {
      return bare(item, "undrawable", "");
    }
  }

  private Shown.Row row(Item item) {
    return switch (item) {
      case MembershipChange change -> bare(item, "notice", notice(change));
      case Message message ->
          switch (message.legibility()) {
            case READABLE ->
                Content.in(excerpts.annotations().completed(message))
                    .map(content -> readable(message, content))
                    .orElseGet(() -> bare(item, "unreadable", ""));
            case AWAITING_KEY -> bare(item, "locked", "");
            case UNREADABLE -> bare(item, "unreadable", "");
            case UNKNOWN_FORM -> bare(item, "unknown-form", "");
            case ERASED -> bare(item, "erased", "");
            case NOT_SUPPLIED ->
                bare(item, "notice", "A message was erased after you left, or is being withheld.");
          };
    };
  }

  private String notice(MembershipChange change) {
    return isolated(people.of(change.sender()))
        + " "
        + TranscriptParts.describe(change, user -> isolated(people.of(user)));
  }

  /** Between Unicode's isolates, so that a right-to-left name cannot reorder the sentence. */
  private static String isolated(Shown.Person person) {
    return (char) 0x2068 + person.name() + (char) 0x2069;
  }

  private Shown.Row bare(Item item, String kind, String text) {
    return new Shown.Row(
        item.index(),
        item.hash().toString(),
        kind,
        people.of(item.sender()),
        text,
        item instanceof Message message ? message.atMillis() : 0,
        item instanceof Message message && message.disowned(),
        item instanceof Message message
            ? Shown.Body.withoutWords(cautions(message), isOwed(message))
            : Shown.Body.withoutWords(List.of(), false));
  }

  private boolean isOwed(Message message) {
    return message.content().isPresent()
        && excerpts.annotations().acknowledgementsOf(message).outstanding().contains(me);
  }

  private Shown.Row readable(Message message, Content content) {
    Annotations annotations = excerpts.annotations();
    CallState call = annotations.callOf(message);
    Acknowledgements answers = call.answers();
    Shown.Body body =
        new Shown.Body(
            content.urgent(),
            Excerpts.fileOf(content),
            annotations.successorOf(message).filter(it -> hasSameFile(it, content)).isPresent(),
            content.cites().map(citation -> cited(citation, message)).orElse(null),
            content.version().flatMap(Version::answers).map(it -> cited(it, message)).orElse(null),
            message.crossed() || message.overtakenBy().isPresent() ? crossing(message) : null,
            excerpts.current(message),
            answers.given().stream().map(excerpts::of).toList(),
            people.of(answers.outstanding()),
            people.of(
                answers.departed().stream().filter(it -> !annotations.wasRemoved(it)).toList()),
            people.of(answers.departed().stream().filter(annotations::wasRemoved).toList()),
            people.of(answers.excused()),
            answers.outstanding().contains(me),
            message.timing() == Message.Timing.ON_TIME ? null : message.arrivedAtMillis(),
            cautions(message),
            annotations.otherReportsOf(message).stream().map(Rows::shown).toList(),
            content.isWithdrawn(),
            people.of(content.mentioned()),
            Excerpts.patientOf(content),
            call.alert().map(it -> AlertRoutes.view(it, call.bound(), people, me)).orElse(null));
    return new Shown.Row(
        message.index(),
        message.hash().toString(),
        "message",
        people.of(message.sender()),
        Legible.text(content.text()),
        message.atMillis(),
        message.disowned(),
        body);
  }

  private List<Shown.Caution> cautions(Message message) {
    boolean isOwn = message.author().equals(me);
    return Caution.allOf(message, excerpts.annotations()).stream()
        .filter(caution -> !(caution instanceof Caution.Drawn))
        .map(
            caution ->
                new Shown.Caution(
                    caution instanceof Caution.Plain plain ? Shown.word(plain) : null,
                    // Only the page knows its time zone.
                    caution.note(millis -> "{" + millis + "}", isOwn).orElse(null),
                    caution.brief().orElse(null)))
        .toList();
  }

  private static Shown.OtherReport shown(OtherReport other) {
    Optional<Place> place = other.at().map(OtherReport.Posted::place);
    return new Shown.OtherReport(
        other.words(),
        other.warns(),
        place.map(it -> it.part().toString()).orElse(null),
        place.map(Place::index).orElse(null));
  }

  private static boolean hasSameFile(Message correction, Content original) {
    return correction
        .content()
        .flatMap(Content::file)
        .map(Attachment::chunks)
        .equals(original.file().map(Attachment::chunks));
  }

  private Shown.Citation cited(Citation citation, Message by) {
    Optional<Message> original =
        citation.index() < by.index() && citation.kind() != Citation.Kind.ACKNOWLEDGEMENT
            ? quotable(citation.index()).filter(citation::matches)
            : Optional.empty();
    Optional<Shown.Excerpt> quoted =
        citation.kind() == Citation.Kind.CORRECTION
            ? original
                .map(cited -> excerpts.annotations().predecessorOf(by).orElse(cited))
                .map(replaced -> excerpts.replaced(replaced, by))
            : original.map(it -> excerpts.of(it));
    Optional<Annotations.Elsewhere> elsewhere =
        quoted.isEmpty() && citation.kind() != Citation.Kind.ACKNOWLEDGEMENT
            ? excerpts.annotations().whereElse(citation)
            : Optional.empty();
    if (elsewhere.isPresent()) {
      Optional<Message> replaced =
          excerpts
              .annotations()
              .predecessorOf(by)
              .filter(_ -> citation.kind() == Citation.Kind.CORRECTION);
      quoted =
          replaced.isPresent()
              ? replaced.map(it -> excerpts.replaced(it, by))
              : elsewhere
                  .get()
                  .part()
                  .flatMap(part -> source.beforeRestore.apply(new Place(part, citation.index())));
    }
    return new Shown.Citation(
        Shown.word(citation.kind()),
        quoted.map(Shown.Excerpt::index).orElse(citation.index()),
        quoted
            .map(it -> !it.conversation().equals(by.conversation().toString()))
            .orElse(elsewhere.isPresent()),
        quoted.orElse(null));
  }

  /** None are listed if they are far back or not on this device, and the warning still stands. */
  private Shown.Crossing crossing(Message message) {
    List<Long> unseen = message.crossed() ? source.crossedBy.apply(message) : List.of();
    // The author's own later words are always quoted, since they may withdraw these.
    List<Long> own =
        message.overtakenBy().isPresent() && !(message.crossed() && unseen.isEmpty())
            ? List.of(message.overtakenBy().getAsLong())
            : List.of();
    List<Message> latest =
        Stream.concat(
                own.stream(), unseen.stream().skip(Math.max(0, unseen.size() - CROSSED_QUOTED)))
            .distinct()
            .sorted()
            .flatMap(index -> quotable(index).stream())
            .toList();
    int count = unseen.size() + (unseen.containsAll(own) ? 0 : 1);
    long listedFrom =
        unseen.isEmpty() ? 0 : Math.max(source.oldest, unseen.getLast() - CROSSED_REACH + 1);
    boolean atLeast = message.letter().filter(it -> it.firstUnseen() < listedFrom).isPresent();
    return new Shown.Crossing(count, atLeast, latest.stream().map(excerpts::of).toList());
  }

  private Optional<Message> quotable(long index) {
    if (index < quotableFrom && index >= source.oldest) {
      excerpts = source.excerptsSince.apply(index);
      quotableFrom = index;
    }
    if (index >= source.oldest && !atHand.containsKey(index)) {
      source.messages.between(index, index).forEach(item -> atHand.put(index, item));
    }
    return atHand.get(index) instanceof Message message ? Optional.of(message) : Optional.empty();
  }
}
