package org.chainmail.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.Extent;

/**
 * The messages of an export or an extract, each marked with what later ones say of it. A first pass
 * gathers only those later ones, so a long file takes little memory.
 */
final class AuditedMessages {
  private record Row(Head head, Entry entry, Disclosure disclosure) {}

  /**
   * One message, for printing.
   *
   * @param byline its author, and all that a reader must know besides its words
   */
  record Line(String byline, String words, JsonObject fields) {}

  /** The first pass. */
  static final class Survey {
    private final List<Row> bearingOnEarlier = new ArrayList<>();

    void add(Head head, Entry entry, Disclosure disclosure) {
      if (entry.header().kind() == Kind.MESSAGE
          && citationIn(MessageBody.open(disclosure, entry))
              .filter(
                  it ->
                      it.kind() != Citation.Kind.REPLY
                          && it.kind() != Citation.Kind.ACKNOWLEDGEMENT)
              .isPresent()) {
        bearingOnEarlier.add(new Row(head, entry, disclosure));
      }
    }
  }

  private final BiPredicate<Entry, Long> disowns;
  private final Annotations annotations;
  private final Map<Long, Long> correctedLater = new HashMap<>();

  /** Of each message that some correction cites, once the second pass has reached it. */
  private final Map<Hash, Optional<UserId>> authors = new HashMap<>();

  AuditedMessages(
      Survey survey, BiPredicate<Entry, Long> disowns, List<Extent.Correction> beyondTheFile) {
    this.disowns = disowns;
    beyondTheFile.forEach(it -> correctedLater.put(it.index(), it.by()));
    Map<Long, Message> later = new HashMap<>();
    for (Row row : survey.bearingOnEarlier) {
      Message message = message(row);
      later.put(message.index(), message);
      citationIn(message.letter()).ifPresent(cited -> authors.put(cited.hash(), Optional.empty()));
    }
    annotations = new Annotations(index -> Optional.ofNullable(later.get(index)));
    later.values().forEach(annotations::add);
  }

  /** In the order of the chain. */
  Line lineOf(Head head, Entry entry, Disclosure disclosure) {
    Message message = message(new Row(head, entry, disclosure));
    authors.replace(head.hash(), Optional.of(message.author()));
    Optional<String> text = message.content().map(Content::describe);
    boolean hearsay = text.isPresent() && disclosure.kind() == Disclosure.Kind.PLAINTEXT;
    Optional<Long> later = Optional.ofNullable(correctedLater.get(head.index()));
    JsonObject fields =
        new JsonObject()
            .put("index", head.index())
            .put("hash", head.hash())
            .put("sender", message.author())
            .put("time", Wording.instant(message.atMillis()))
            .put("text", text.orElse(null))
            .put(
                "corrected_by",
                later.or(() -> annotations.successorOf(message).map(Message::index)).orElse(null))
            .put("disowned", message.disowned())
            .put("proved", text.isPresent() && !hearsay && !message.disowned());
    annotations.stopOf(message).ifPresent(stop -> fields.put("despite", Wording.name(stop)));
    return new Line(
        message.author()
            + (hearsay ? " (on the exporter's word)" : "")
            + Caveats.of(message, annotations, Wording::time).stream()
                .map(caveat -> " (" + caveat + ")")
                .collect(Collectors.joining())
            + later
                .map(" (CORRECTED after these dates, in #%d, on the exporter's word)"::formatted)
                .orElse(""),
        Wording.indented(text.orElse(entry.isErased() ? "[no body]" : "[unreadable]")),
        fields);
  }

  private Message message(Row row) {
    Optional<Letter> letter = MessageBody.open(row.disclosure, row.entry);
    boolean miscorrects =
        citationIn(letter)
            .flatMap(cited -> authors.getOrDefault(cited.hash(), Optional.empty()))
            .filter(author -> !author.equals(row.entry.sender().subject()))
            .isPresent();
    return new Message(
        row.entry.header().conversation(),
        row.head.index(),
        row.head.hash(),
        row.entry.sender(),
        letter.isPresent() ? Message.Legibility.READABLE : Message.Legibility.UNREADABLE,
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
