package org.chainmail.client.content;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Something that a reader must know of a message besides its words. Each kind words itself for
 * every interface, so one that is added here shows in all of them. None holds what a sender wrote.
 */
public sealed interface Caution {
  /** For a terminal or a transcript. {@code time} writes out a moment. */
  String phrase(LongFunction<String> time);

  /** For under the message in the page. Empty if the page draws it in a way of its own. */
  Optional<String> note(LongFunction<String> time, boolean isOwn);

  /** For ahead of a quotation in the page. */
  default Optional<String> brief() {
    return Optional.empty();
  }

  /** What it adds to a message's JSON. */
  Map<String, ? extends @Nullable Object> fields();

  /** The reasons not to act on its words as they stand, which go wherever it is quoted. */
  static List<Caution> doubtsAbout(Message message, Annotations annotations) {
    List<Caution> doubts = new ArrayList<>();
    if (message.disowned()) {
      doubts.add(Plain.DISOWNED);
    } else if (message.legibility() == Message.Legibility.UNKNOWN_FORM) {
      doubts.add(Plain.MAY_BE_URGENT);
    }
    Optional<Message> withdrawal =
        annotations.withdrawalOf(message).filter(by -> !by.hash().equals(message.hash()));
    withdrawal.ifPresent(by -> doubts.add(new Withdrawn(by.index(), by.atMillis())));
    annotations.successorOf(message).ifPresent(by -> doubts.add(Corrected.of(message, by)));
    List<OtherReport> reports = annotations.otherReportsOf(message);
    if (!reports.isEmpty()) {
      doubts.add(new OtherReports(reports, message.conversation()));
    }
    if (annotations.mayBeCorrected(message)) {
      doubts.add(Plain.MAY_BE_CORRECTED);
    }
    Optional<Content> shown = annotations.completed(message).content();
    if (shown.filter(Content::isShownInPart).isPresent()) {
      doubts.add(Plain.INCOMPLETE);
    }
    if (shown.filter(Content::hasPatientWithdrawn).isPresent()) {
      doubts.add(Plain.PATIENT_WITHDRAWN);
    }
    annotations.stopOf(message).map(Stopped::new).ifPresent(doubts::add);
    return doubts;
  }

  /** The doubts, and then the circumstances in which it was written and received. */
  static List<Caution> allOf(Message message, Annotations annotations) {
    List<Caution> all = new ArrayList<>(doubtsAbout(message, annotations));
    message.content().ifPresent(content -> all.addAll(CitesEarlierPart.in(content, annotations)));
    if (message.crossed()) {
      all.add(new Crossed(message.letter()));
    }
    if (message.crossedOnlyErased()) {
      all.add(Plain.CROSSED_ERASED);
    }
    message.overtakenBy().ifPresent(later -> all.add(new Overtaken(later)));
    if (annotations.returnedLate(message)) {
      all.add(Plain.RETURNED_LATE);
    }
    if (message.overstated()) {
      all.add(Plain.OVERSTATED);
    }
    if (message.isFromFeed()) {
      all.add(Plain.FEED);
    }
    if (message.timing() != Message.Timing.ON_TIME) {
      all.add(new Untimely(message.atMillis(), message.arrivedAtMillis()));
    } else if (message.letter().filter(Letter::dateUnchecked).isPresent()
        && !message.cameAtOnce()) {
      all.add(Plain.DATE_UNCHECKED);
    }
    CallState call = annotations.callOf(message);
    if (call.alert().isPresent()) {
      all.add(new OfAlert(call.alert().get(), call.bound()));
    } else if (call.answers().expected() > 0) {
      all.add(new Tally(call.answers(), annotations.awaitsEveryone(message)));
    }
    if (annotations.isEscalated(message)) {
      all.add(Plain.ESCALATED);
    }
    return all;
  }

  /** Those that hold or do not. In JSON each is true under its name. */
  enum Plain implements Caution {
    DISOWNED(Message.DISOWNED),
    MAY_BE_URGENT(
        "MAY BE URGENT, OR A CORRECTION: update Chainmail to read it, or ask its sender",
        "It may be urgent, or correct an earlier message. Update Chainmail, or ask its sender now.",
        "May be urgent."),
    MAY_BE_CORRECTED(
        "MAY HAVE BEEN CORRECTED: messages that could replace it cannot be read here",
        "This may have been corrected. Messages that could replace it cannot be read here yet.",
        "May have been corrected."),
    INCOMPLETE(
        "INCOMPLETE: update to see all of it",
        "Part of this message needs a newer version of Chainmail. Update to see all of it.",
        "Update to see all."),
    PATIENT_WITHDRAWN(
        "PATIENT WITHDRAWN with the message that it answers: check whom it is about",
        "Its patient came from a message that was withdrawn. Check whom it is about.",
        "Its patient was withdrawn."),
    RETURNED_LATE(
        "came back late after the restore: later messages may have been written without it",
        "This was missing for a while after the restore. Later messages may have been written without it.",
        null),
    DATE_UNCHECKED(
        "its date is unchecked: it may have been written earlier",
        "Its time is unchecked. It was written earlier, if its sender's clock was fast.",
        null),
    CROSSED_ERASED(
        "what it crossed is erased, and may have been only an acknowledgement",
        "What its sender had not seen is now erased. That may have been only an acknowledgement.",
        null),
    OVERSTATED("claims to have read more than it had"),
    FEED("feed"),
    ESCALATED("not acknowledged in time, so it went on to the backup");

    private final String phrase;
    private final @Nullable String note;
    private final @Nullable String brief;

    Plain(String phrase) {
      this(phrase, null, null);
    }

    Plain(String phrase, @Nullable String note, @Nullable String brief) {
      this.phrase = phrase;
      this.note = note;
      this.brief = brief;
    }

    @Override
    public String phrase(LongFunction<String> time) {
      return phrase;
    }

    @Override
    public Optional<String> note(LongFunction<String> time, boolean isOwn) {
      return Optional.ofNullable(note);
    }

    @Override
    public Optional<String> brief() {
      return Optional.ofNullable(brief);
    }

    @Override
    public Map<String, Boolean> fields() {
      return Map.of(name().toLowerCase(Locale.ROOT), true);
    }
  }

  /** Indexes start again after a restore, so a version in another part needs that part's id. */
  record Corrected(long by, Optional<ConversationId> otherPart) implements Drawn {
    static Corrected of(Message message, Message by) {
      return new Corrected(
          by.index(),
          Optional.of(by.conversation()).filter(part -> !part.equals(message.conversation())));
    }

    @Override
    public String phrase(LongFunction<String> time) {
      return "CORRECTED: #%d%s stands instead"
          .formatted(by, otherPart.map(part -> " of part " + part).orElse(""));
    }

    @Override
    public Map<String, ConversationId> fields() {
      return otherPart.map(part -> Map.of("corrected_in", part)).orElse(Map.of());
    }
  }

  /**
   * A laboratory's order has these reports too, the gravest first.
   *
   * @param here the part that holds the marked one
   */
  record OtherReports(List<OtherReport> all, ConversationId here) implements Drawn {
    @Override
    public String phrase(LongFunction<String> time) {
      return String.join(". ", all.stream().map(this::sentence).toList());
    }

    @Override
    public Optional<String> brief() {
      return all.stream().filter(OtherReport::warns).findFirst().map(it -> it.words() + ".");
    }

    private String sentence(OtherReport other) {
      return other.words() + other.at().map(it -> ": see " + numberOf(it.place())).orElse("");
    }

    private String numberOf(Place place) {
      return "#" + place.index() + (place.part().equals(here) ? "" : " of part " + place.part());
    }

    @Override
    public Map<String, List<?>> fields() {
      return Map.of("other_reports", all.stream().map(OtherReport::fields).toList());
    }
  }

  record Withdrawn(long by, long atMillis) implements Caution {
    @Override
    public String phrase(LongFunction<String> time) {
      return "WITHDRAWN by its sender at " + time.apply(atMillis);
    }

    @Override
    public Optional<String> note(LongFunction<String> time, boolean isOwn) {
      return Optional.of(
          "%s withdrew this at %s.".formatted(isOwn ? "You" : "Its sender", time.apply(atMillis)));
    }

    @Override
    public Map<String, Long> fields() {
      return Map.of("withdrawn_by", by);
    }
  }

  /** It landed although it was cancelled, or had expired. */
  record Stopped(Citation.Kind stop) implements Caution {
    private boolean wasCancelled() {
      return stop == Citation.Kind.CANCELLED;
    }

    @Override
    public String phrase(LongFunction<String> time) {
      return wasCancelled()
          ? "went although its sender had cancelled it"
          : "may have gone late: its sender had no receipt in time";
    }

    @Override
    public Optional<String> note(LongFunction<String> time, boolean isOwn) {
      String what =
          wasCancelled()
              ? (isOwn ? "You" : "Its sender") + " cancelled this, but too late."
              : "Its sender cannot tell that this went in time.";
      return Optional.of(what + " Check that it applies.");
    }

    @Override
    public Optional<String> brief() {
      return Optional.of(
          wasCancelled() ? "Its sender cancelled this, but too late." : "It may have gone late.");
    }

    @Override
    public Map<String, String> fields() {
      return Map.of("despite", wasCancelled() ? "cancelled" : "expired");
    }
  }

  /** Its arrival does not bear out its time of writing. */
  record Untimely(long writtenAtMillis, long arrivedAtMillis) implements Caution {
    private boolean isAhead() {
      return writtenAtMillis > arrivedAtMillis;
    }

    @Override
    public String phrase(LongFunction<String> time) {
      return isAhead()
          ? "dated by a clock that was ahead"
          : "arrived late: it got here at " + time.apply(arrivedAtMillis);
    }

    @Override
    public Optional<String> note(LongFunction<String> time, boolean isOwn) {
      return Optional.of(
          isAhead()
              ? "Its time is wrong: the clock that dated it was ahead."
              : "Arrived late, or its sender's clock is slow: it got here %s."
                  .formatted(time.apply(arrivedAtMillis)));
    }

    @Override
    public Map<String, Object> fields() {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("timing", isAhead() ? "ahead" : "late");
      fields.put("written", Instant.ofEpochMilli(writtenAtMillis));
      fields.put("arrived", Instant.ofEpochMilli(arrivedAtMillis));
      return fields;
    }
  }

  /** The page shows these with quotations and names, in place of a note. */
  sealed interface Drawn extends Caution {
    @Override
    default Optional<String> note(LongFunction<String> time, boolean isOwn) {
      return Optional.empty();
    }
  }

  /**
   * It cites a message from before a restore.
   *
   * @param isKept whether that is what its first version replied to
   * @param part empty if this device lacks it
   */
  record CitesEarlierPart(long index, boolean isKept, Optional<ConversationId> part)
      implements Drawn {
    static List<CitesEarlierPart> in(Content content, Annotations annotations) {
      List<CitesEarlierPart> found = new ArrayList<>();
      for (Citation cited :
          Stream.concat(content.cites().stream(), content.answers().stream()).distinct().toList()) {
        boolean isKept = content.cites().filter(cited::equals).isEmpty();
        annotations
            .whereElse(cited)
            .ifPresent(it -> found.add(new CitesEarlierPart(cited.index(), isKept, it.part())));
      }
      return found;
    }

    @Override
    public String phrase(LongFunction<String> time) {
      return "the #%d that it cites is from before the restore%s"
          .formatted(index, part.map(id -> ", in part " + id).orElse(""));
    }

    @Override
    public Map<String, @Nullable ConversationId> fields() {
      return Collections.<String, @Nullable ConversationId>singletonMap(
          isKept ? "replies_in" : "cites_in", part.orElse(null));
    }
  }

  record Crossed(Optional<Letter> letter) implements Drawn {
    @Override
    public String phrase(LongFunction<String> time) {
      return "crossed" + letter.map(it -> ": " + unread(it)).orElse("");
    }

    private static String unread(Letter letter) {
      if (letter.missedBeforeRestore()) {
        return "had not read all that came before the restore";
      }
      return "had read only through "
          + letter.seen()
          + (letter.skipped().isEmpty() ? "" : ", and not " + letter.skipped());
    }

    @Override
    public Map<String, Boolean> fields() {
      return Map.of("crossed", true);
    }
  }

  record Overtaken(long by) implements Drawn {
    @Override
    public String phrase(LongFunction<String> time) {
      return "written before its author's #" + by;
    }

    @Override
    public Map<String, Long> fields() {
      return Map.of("overtaken_by", by);
    }
  }

  /** The bound took an earlier version, and have yet to answer this one. */
  record OfAlert(AlertState state, List<UserId> bound) implements Drawn {
    @Override
    public String phrase(LongFunction<String> time) {
      String silent = String.join(", ", bound.stream().map(UserId::name).toList());
      return "alert: "
          + state.describe()
          + (bound.isEmpty() ? "" : "; not acknowledged by " + silent + ", who took it before");
    }

    @Override
    public Map<String, Map<String, @Nullable Object>> fields() {
      return Map.of("alert", state.fields());
    }
  }

  record Tally(Acknowledgements answers, boolean awaitsEveryone) implements Drawn {
    @Override
    public String phrase(LongFunction<String> time) {
      if (!awaitsEveryone && !answers.given().isEmpty()) {
        return "acknowledged by "
            + String.join(", ", answers.given().stream().map(it -> it.author().name()).toList());
      }
      String count =
          "acknowledged by %d of %d".formatted(answers.given().size(), answers.expected());
      List<String> silent = new ArrayList<>();
      answers.outstanding().forEach(user -> silent.add(user.name()));
      answers.departed().forEach(user -> silent.add(user + " (no longer a member)"));
      answers.excused().forEach(user -> silent.add(user + " (its sender ended the call)"));
      return silent.isEmpty() ? count : count + ", not by " + String.join(", ", silent);
    }

    /** Every urgent message lists its answers, even if none is expected. */
    @Override
    public Map<String, Object> fields() {
      return Map.of();
    }
  }
}
