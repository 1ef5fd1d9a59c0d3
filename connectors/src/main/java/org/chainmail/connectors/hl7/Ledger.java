package org.chainmail.connectors.hl7;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/** Remembers on the device one sender's reports, and which chat messages show them. */
record Ledger(Chat chat, String sender) {
  private static final String REPORT = "hl7.report.";
  private static final String SENDS = "hl7.sends.";
  private static final String POSTING = "hl7.posting.";
  private static final String SEND = "hl7.send.";
  private static final String CONTROL = "hl7.control.";

  /**
   * What a control id was used for, and whether all of that is saved.
   *
   * @param isOld whether release 0.5.0 noted it, which put some reports in other words
   */
  record Use(Hash results, boolean accepted, boolean isOld) {}

  Optional<Use> useOf(Hash controlId) {
    return read(
        CONTROL + controlId, in -> new Use(in.hash(), in.bool(), !in.hasMore() || in.bool()));
  }

  void note(Hash controlId, Use use) {
    chat.putNotes(
        Map.of(
            CONTROL + controlId,
            bytes(out -> out.hash(use.results).bool(use.accepted).bool(use.isOld))));
  }

  /** In the order in which they first came, as far as they share a key. */
  List<Report> bearingOn(Report report) {
    return report.order().keys().stream()
        .flatMap(key -> filedUnder(key).stream())
        .distinct()
        .flatMap(id -> report(id).stream())
        .filter(report::bearsOn)
        .flatMap(it -> Stream.concat(Stream.of(it), orphansSentWith(it)))
        .filter(it -> !it.id().equals(report.id()))
        .distinct()
        .toList();
  }

  /** Release 0.6.0 did not file sensitivities under the orders that they were sent with. */
  private Stream<Report> orphansSentWith(Report old) {
    return Stream.iterate(0, it -> it + 1)
        .takeWhile(_ -> old.label().isEmpty())
        .map(number -> report(Report.idOf(old.message(), number)))
        .takeWhile(Optional::isPresent)
        .flatMap(Optional::stream)
        .filter(it -> it.order().isOrphan() && it.order().isOfPatientOf(old.order()));
  }

  private Optional<Report> report(Hash id) {
    return read(REPORT + id, Report::read);
  }

  void file(Report report) {
    if (report(report.id()).isPresent()) {
      return;
    }
    Map<String, byte[]> notes = new LinkedHashMap<>();
    for (String key : report.order().keys()) {
      Set<Hash> ids = new LinkedHashSet<>(filedUnder(key));
      ids.add(report.id());
      notes.put(indexOf(key), bytes(out -> out.hashes(ids)));
    }
    notes.put(
        REPORT + report.id(), bytes(report::write)); // Last, so that it shows that all is done.
    chat.putNotes(notes);
  }

  /** A message that shows a report, or may come to. */
  record Sent(ConversationId ward, SendId id) {}

  List<Sent> sendsOf(Hash report) {
    Stream<Sent> old =
        Stream.iterate(0, it -> it + 1)
            .map(number -> read(POSTING + Names.hashOf(report, number), Ledger::readPosting))
            .takeWhile(Optional::isPresent)
            .flatMap(it -> it.orElseThrow().stream());
    return Stream.concat(old, ownSendsOf(report).stream()).toList();
  }

  private List<Sent> ownSendsOf(Hash report) {
    return read(
            SENDS + report,
            in -> in.list(_ -> new Sent(ConversationId.read(in), SendId.startOf(in.blob()))))
        .orElse(List.of());
  }

  /** Release 0.6.0's note of a message and its corrections, with where each result lay in them. */
  private static List<Sent> readPosting(Decoder in) {
    var _ = in.hash();
    ConversationId ward = ConversationId.read(in);
    var _ = in.hashes();
    return in.list(
        _ -> {
          Sent version = new Sent(ward, SendId.startOf(in.blob()));
          var _ = in.list(_ -> List.of(in.hash(), in.u32(), in.u32(), in.u32()));
          var _ = in.list(_ -> List.of(in.hash(), in.u32()));
          return version;
        });
  }

  /** Before it is sent. */
  void note(Hash report, Sent sent) {
    Set<Sent> all = new LinkedHashSet<>(ownSendsOf(report));
    all.add(sent);
    Map<String, byte[]> notes = new LinkedHashMap<>();
    notes.put(
        SENDS + report,
        bytes(out -> out.list(all, (it, _) -> it.ward.write(out).blob(it.id.bytes()))));
    notes.put(SEND + sent.id, new byte[0]);
    chat.putNotes(notes);
  }

  /** For any report of any sender. */
  static boolean hasNoted(Chat chat, SendId send) {
    return chat.note(SEND + send).isPresent();
  }

  private List<Hash> filedUnder(String key) {
    return read(indexOf(key), Decoder::hashes).orElse(List.of());
  }

  private String indexOf(String key) {
    return "hl7.index." + Names.hashOf(sender, key);
  }

  private <T> Optional<T> read(String name, Function<Decoder, T> reader) {
    return chat.note(name).map(note -> Decoder.whole(note, "note of a result", reader));
  }

  private static byte[] bytes(Consumer<Encoder> writer) {
    Encoder out = new Encoder();
    writer.accept(out);
    return out.toBytes();
  }
}
