package org.chainmail.connectors.hl7;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * One chat message, with its corrections. Each version is noted before it is sent.
 *
 * @param addressed the reports whose route led to its ward
 * @param versions oldest first. The last that was saved is what the ward sees
 */
record Posting(Hash id, ConversationId ward, Set<Hash> addressed, List<Version> versions) {
  /**
   * @param struck the results that only earlier versions showed
   */
  record Version(SendId send, Map<Piece, Draft.Span> layout, Set<Piece> struck) {
    Set<Piece> results() {
      return layout.keySet().stream().filter(Piece::isResult).collect(Collectors.toSet());
    }

    private static Version read(Decoder in) {
      return new Version(
          SendId.startOf(in.blob()),
          in.list(_ -> Map.entry(Piece.read(in), new Draft.Span(in.u32(), in.u32()))).stream()
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
          Set.copyOf(in.list(Piece::read)));
    }

    private void write(Encoder out) {
      out.blob(send.bytes())
          .list(
              layout.entrySet(),
              (it, _) -> it.getKey().write(out).u32(it.getValue().start()).u32(it.getValue().end()))
          .list(struck, Piece::write);
    }
  }

  /** A posting whose version stands in its ward, and that version's text. */
  record Shown(Posting posting, Version version, String text) {}

  static Posting read(Decoder in) {
    return new Posting(
        in.hash(), ConversationId.read(in), Set.copyOf(in.hashes()), in.list(Version::read));
  }

  void write(Encoder out) {
    ward.write(out.hash(id));
    out.hashes(addressed).list(versions, Version::write);
  }
}
