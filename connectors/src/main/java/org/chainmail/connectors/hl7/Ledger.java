package org.chainmail.connectors.hl7;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.SendId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/** Remembers on the device one sender's reports, and which chat messages show them. */
record Ledger(Chat chat, String sender) {
  private static final String REPORT = "hl7.report.";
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

  /** A correction can bear on other tests under its number too, and a parent on its children. */
  private record Reach(Order order, boolean corrected) {
    static Reach of(Report.Facts facts) {
      return new Reach(facts.order(), facts.corrected());
    }

    boolean meets(Reach other) {
      Names.Agreement agreement =
          corrected || other.corrected
              ? order.asCorrectionOf(other.order)
              : order.with(other.order);
      return agreement != Names.Agreement.DIFFERENT
          || order.mayFollowUp(other.order)
          || other.order.mayFollowUp(order);
    }
  }

  /** Every report that may be of that one's order, or of one that those may be of. */
  List<Report> relatedTo(Report.Facts facts) {
    List<Report> related = new ArrayList<>();
    Set<Hash> taken = new HashSet<>();
    List<Reach> orders = new ArrayList<>(List.of(Reach.of(facts)));
    for (int i = 0; i < orders.size(); i++) {
      Reach next = orders.get(i);
      for (Hash id :
          next.order.keys().stream().flatMap(it -> filedUnder(it).stream()).distinct().toList()) {
        Optional<Report> report = taken.contains(id) ? Optional.empty() : report(id);
        Optional<Reach> met = report.map(it -> Reach.of(it.facts())).filter(next::meets);
        if (met.isPresent()) {
          taken.add(id);
          related.add(report.orElseThrow());
          met.filter(it -> !orders.contains(it)).ifPresent(orders::add);
        }
      }
    }
    return related;
  }

  Optional<Report> report(Hash id) {
    return read(REPORT + id, Report::read);
  }

  void file(Report report) {
    Map<String, byte[]> notes = new LinkedHashMap<>();
    for (String key : report.facts().order().keys()) {
      Set<Hash> ids = new LinkedHashSet<>(filedUnder(key));
      ids.add(report.id());
      notes.put(indexOf(key), bytes(out -> out.hashes(ids)));
    }
    notes.put(
        REPORT + report.id(), bytes(report::write)); // Last, so that it shows that all is done.
    chat.putNotes(notes);
  }

  /** Those that began when a report arrived. */
  List<Posting> postingsOf(Hash report) {
    List<Posting> all = new ArrayList<>();
    while (true) {
      Optional<Posting> next = read(POSTING + postingId(report, all.size()), Posting::read);
      if (next.isEmpty()) {
        return all;
      }
      all.add(next.get());
    }
  }

  static Hash postingId(Hash report, int number) {
    return Names.hashOf(report, number);
  }

  void note(Posting posting) {
    Map<String, byte[]> notes = new LinkedHashMap<>();
    notes.put(POSTING + posting.id(), bytes(posting::write));
    posting.versions().forEach(it -> notes.put(SEND + it.send(), new byte[0]));
    chat.putNotes(notes);
  }

  /** Whether it is a version of a posting, for any sender. */
  static boolean hasNoted(Chat chat, SendId send) {
    return chat.note(SEND + send).isPresent();
  }

  private List<Hash> filedUnder(String key) {
    return read(indexOf(key), Decoder::hashes).orElse(List.of());
  }

  private String indexOf(String key) {
    return "hl7.index." + Names.hashOf(sender, key);
  }

  <T> Optional<T> read(String name, Function<Decoder, T> reader) {
    return chat.note(name).map(note -> Decoder.whole(note, "note of a result", reader));
  }

  private static byte[] bytes(Consumer<Encoder> writer) {
    Encoder out = new Encoder();
    writer.accept(out);
    return out.toBytes();
  }
}
