package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Beyond;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.Extent;

/**
 * The messages of an export or an extract, each marked with what later ones say of it. A first pass
 * gathers only those later ones, so a long file takes little memory.
 */
final class AuditedMessages {
  private static final String ON_THE_EXPORTERS_WORD = ", on the exporter's word";

  private record Row(Head head, Entry entry, Disclosure disclosure) {}

  /**
   * One message, for printing.
   *
   * @param byline its author, and all that a reader must know besides its words
   * @param file the one that members got with it
   */
  record Line(String byline, String words, Optional<Attachment> file, JsonObject fields) {}

  /** The first pass. */
  static final class Survey {
    private final List<Row> bearingOnEarlier = new ArrayList<>();
    private final Set<ConversationId> parts = new LinkedHashSet<>();

    /** Of each message that one of those cites. */
    private final Map<Hash, Optional<UserId>> authors = new HashMap<>();

    /** Each may be a correction of all that its author wrote before. */
    private final Map<UserId, Row> lastIllegible = new HashMap<>();

    void add(Head head, Entry entry, Disclosure disclosure) {
      parts.add(entry.header().conversation());
      if (entry.header().kind() != Kind.MESSAGE) {
        return;
      }
      Optional<Letter> letter = MessageBody.open(disclosure, entry);
      if (letter.map(it -> Content.isOfUnknownForm(it.payload())).orElse(!entry.isErased())) {
        lastIllegible.put(entry.sender().subject(), new Row(head, entry, disclosure));
      }
      if (letter
          .flatMap(it -> Content.in(it.payload()))
          .filter(it -> !it.otherReports().isEmpty())
          .isPresent()) {
        bearingOnEarlier.add(new Row(head, entry, disclosure));
      }
      if (citationIn(letter)
          .filter(
              it -> it.kind() != Citation.Kind.REPLY && it.kind() != Citation.Kind.ACKNOWLEDGEMENT)
          .isPresent()) {
        bearingOnEarlier.add(new Row(head, entry, disclosure));
        authors.put(citationIn(letter).orElseThrow().hash(), Optional.empty());
      }
    }

    /** For a further pass, if one is needed: only its author can correct a message. */
    Optional<Audit.Reader> authorFinder() {
      Audit.Reader finder =
          (head, entry, _) -> authors.replace(head.hash(), Optional.of(entry.sender().subject()));
      return Optional.of(finder).filter(_ -> !authors.isEmpty());
    }
  }

  private final BiPredicate<Entry, Long> disowns;
  private final Annotations annotations;
  private final Map<Long, Extent.Correction> correctedLater = new HashMap<>();
  private final Map<Long, Beyond.Withdrawal> withdrawnElsewhere = new HashMap<>();
  private final Map<Long, Beyond.Completion> completedElsewhere = new HashMap<>();
  private final boolean lacksEntries;
  private final Optional<Extent> extent;

  /** Empty unless the exporter has listed them. */
  private final Optional<Set<Extent.Mark>> marks;

  private final Map<Hash, Optional<UserId>> authors;

  AuditedMessages(Survey survey, BiPredicate<Entry, Long> disowns, Optional<Extent> extent) {
    this.disowns = disowns;
    authors = survey.authors;
    this.extent = extent;
    marks = extent.flatMap(Extent::marks).map(Set::copyOf);
    extent.ifPresent(
        range -> range.correctedLater().forEach(it -> correctedLater.put(it.index(), it)));
    Beyond beyond = extent.map(Extent::beyond).orElse(Beyond.NOTHING);
    lacksEntries = beyond.lacksEntries();
    beyond.withdrawals().forEach(it -> withdrawnElsewhere.put(it.index(), it));
    beyond.completions().forEach(it -> completedElsewhere.put(it.index(), it));
    Map<Hash, Message> later = new LinkedHashMap<>();
    for (Row row : survey.bearingOnEarlier) {
      Message message = message(row);
      later.put(message.hash(), message);
    }
    annotations =
        new Annotations(
            new Corrections(
                List.copyOf(survey.parts), cited -> Optional.ofNullable(later.get(cited.hash()))),
            _ -> Optional.empty());
    later.values().forEach(annotations::add);
    survey.lastIllegible.values().forEach(row -> annotations.add(message(row)));
  }

  private static boolean isUndisclosed(Entry entry, Disclosure disclosure) {
    return !entry.isErased() && disclosure.kind() == Disclosure.Kind.NOTHING;
  }

  /** In the order of the chain. */
  Line lineOf(Head head, Entry entry, Disclosure disclosure) {
    Message message = message(new Row(head, entry, disclosure));

    annotations.addIfVersion(message);
    Optional<Content> content =
        annotations.asRecorded(message).content().map(it -> completed(head.index(), it).orElse(it));
    Optional<String> text = content.map(Content::describe);
    boolean isCompleted = completedElsewhere.containsKey(head.index());
    boolean hearsay = text.isPresent() && disclosure.kind() == Disclosure.Kind.PLAINTEXT;
    Optional<Extent.Correction> later = Optional.ofNullable(correctedLater.get(head.index()));
    boolean isUnsure =
        later.isEmpty()
            && (marks.isPresent()
                ? lacksEntries || isMarked(message, Extent.Mark.Kind.MAY_BE_CORRECTED)
                : annotations.mayBeCorrected(message));
    Optional<Message> standing = annotations.successorOf(message);
    JsonObject fields =
        new JsonObject()
            .put("conversation", message.conversation())
            .put("index", head.index())
            .put("hash", head.hash())
            .put("sender", message.author())
            .put("time", Wording.instant(message.atMillis()))
            .put("text", text.orElse(null))
            .put(
                "corrected_by",
                later
                    .map(Extent.Correction::by)
                    .or(() -> standing.map(Message::index))
                    .orElse(null))
            .put("disowned", message.disowned())
            .put("proved", text.isPresent() && !hearsay && !isCompleted && !message.disowned());
    later.flatMap(Extent.Correction::part).ifPresent(part -> fields.put("corrected_in", part));
    List<Caution> cautions = new ArrayList<>(Caution.allOf(message, annotations));
    cautions.remove(Caution.Plain.MAY_BE_CORRECTED);
    cautions.removeIf(Caution.OfAlert.class::isInstance); // Each take has a line of its own.
    if (isUnsure) {
      cautions.add(Caution.Plain.MAY_BE_CORRECTED);
    }
    List<OtherReport> shown = annotations.otherReportsOf(message);
    List<OtherReport> stated = content.map(Content::otherReports).orElse(List.of());
    if (!shown.containsAll(stated)) {
      cautions.removeIf(Caution.OtherReports.class::isInstance);
      cautions.addFirst(
          new Caution.OtherReports(OtherReport.merged(shown, stated), message.conversation()));
    }
    Optional<Caution> withdrawn =
        Optional.ofNullable(withdrawnElsewhere.get(head.index()))
            .map(it -> new Caution.Withdrawn(it.by(), it.atMillis()));
    List<String> caveats = new ArrayList<>();
    for (Caution caution : cautions) {
      caveats.add(caution.phrase(Wording::time));
      if (later.isEmpty() || !(caution instanceof Caution.Corrected)) {
        caution.fields().forEach(fields::put);
      }
    }
    List<UserId> mentioned = content.map(Content::mentioned).orElse(List.of());
    if (!mentioned.isEmpty()) {
      caveats.add("for " + Joiner.on(", ").join(mentioned));
      fields.put("mentions", mentioned);
    }
    if (isCompleted) {
      caveats.add("as read with a message outside these dates" + ON_THE_EXPORTERS_WORD);
    }
    later.map(this::corrected).ifPresent(it -> caveats.add(it + ON_THE_EXPORTERS_WORD));
    Optional<Caution> stopped =
        listedStop(message)
            .filter(_ -> annotations.stopOf(message).isEmpty())
            .map(Caution.Stopped::new);
    for (Caution listed : Stream.concat(withdrawn.stream(), stopped.stream()).toList()) {
      caveats.add(listed.phrase(Wording::time) + ON_THE_EXPORTERS_WORD);
      listed.fields().forEach(fields::put);
    }
    return new Line(
        message.author()
            + (hearsay ? " (on the exporter's word)" : "")
            + caveats.stream().map(caveat -> " (" + caveat + ")").collect(Collectors.joining()),
        Wording.indented(text.orElse(entry.isErased() ? "[no body]" : "[unreadable]")),
        content.flatMap(Content::file),
        fields);
  }

  /** The words are always the ones that are proved. */
  private Optional<Content> completed(long index, Content own) {
    return MalformedException.orEmpty(
        () ->
            Optional.ofNullable(completedElsewhere.get(index))
                .flatMap(it -> Content.in(new Payload(it.type(), it.bytes())))
                .map(
                    it ->
                        new Content(
                            own.text(),
                            it.urgent(),
                            it.cites(),
                            it.file(),
                            it.version(),
                            it.extensions())));
  }

  private String corrected(Extent.Correction later) {
    if (later.part().isEmpty() && later.by() > extent.orElseThrow().last().earlier().index()) {
      return "CORRECTED after these dates, in #" + later.by();
    }
    return new Caution.Corrected(later.by(), later.part()).phrase(Wording::time);
  }

  private Optional<Citation.Kind> listedStop(Message message) {
    if (isMarked(message, Extent.Mark.Kind.CANCELLED)) {
      return Optional.of(Citation.Kind.CANCELLED);
    }
    return Optional.of(Citation.Kind.EXPIRED)
        .filter(_ -> isMarked(message, Extent.Mark.Kind.EXPIRED));
  }

  private boolean isMarked(Message message, Extent.Mark.Kind kind) {
    return marks.filter(all -> all.contains(new Extent.Mark(message.index(), kind))).isPresent();
  }

  private Message message(Row row) {
    Message.Legibility withoutLetter =
        row.entry.isErased()
            ? Message.Legibility.ERASED
            : isUndisclosed(row.entry, row.disclosure)
                ? Message.Legibility.AWAITING_KEY
                : Message.Legibility.UNREADABLE;
    Optional<Letter> letter = MessageBody.open(row.disclosure, row.entry);
    boolean miscorrects =
        citationIn(letter)
                .flatMap(cited -> authors.getOrDefault(cited.hash(), Optional.empty()))
                .filter(author -> !author.equals(row.entry.sender().subject()))
                .isPresent()
            || letter
                .flatMap(it -> Content.in(it.payload()))
                .flatMap(own -> completed(row.head.index(), own))
                .filter(asRead -> asRead.corrects().isEmpty())
                .isPresent();
    return new Message(
        row.entry.header().conversation(),
        row.head.index(),
        row.head.hash(),
        row.entry.sender(),
        letter.isPresent() ? Message.Legibility.READABLE : withoutLetter,
        letter,
        /* crossed= */ false,
        /* overstated= */ false,
        miscorrects,
        disowns.test(row.entry, row.head.index()),
        Optional.empty());
  }

  private static Optional<Citation> citationIn(Optional<Letter> letter) {
    return letter.flatMap(it -> Content.citationIn(it.payload()));
  }
}
