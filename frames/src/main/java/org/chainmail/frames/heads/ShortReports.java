package org.chainmail.frames.heads;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.witness.Report;

/**
 * Reports without what their receipt implies, or an earlier one on the same connection held. Each
 * end of a connection has one of these.
 *
 * <pre>
 * conversation, head, hash root, optional&lt;hash&gt; checkpoint, u32 position, u32 batch size,
 * list&lt;hash&gt; path, u8 the node's place, its certificate if that is the next place, signature
 * </pre>
 */
public final class ShortReports {
  private static final int PLACES = 64;

  private final List<Certificate> nodes = new ArrayList<>(0);

  public Report shorten(Report whole) {
    if (whole.getReceipt().isEmpty()) {
      return whole;
    }
    Receipt receipt = Receipt.decode(whole.getReceipt().toByteArray());
    int place = nodes.contains(receipt.node()) ? nodes.indexOf(receipt.node()) : nodes.size();
    if (place == PLACES) {
      return whole;
    }
    Statement statement = receipt.statement();
    Encoder out = new Encoder(whole.getReceipt().size() + 1);
    statement.head().write(statement.conversation().write(out)).hash(statement.root());
    out.optional(
        Optional.of(statement.checkpoint()).filter(it -> !it.equals(Hash.ZERO)),
        (checkpoint, _) -> out.hash(checkpoint));
    out.u32(receipt.position()).u32(receipt.batchSize()).hashes(receipt.path()).u8(place);
    if (place == nodes.size()) {
      nodes.add(receipt.node());
      receipt.node().write(out);
    }
    return whole.toBuilder()
        .clearConversation()
        .clearDigest()
        .clearReceipt()
        .setShortReceipt(Protos.bytes(out.raw(receipt.signature()).toBytes()))
        .build();
  }

  /**
   * It checks no signature.
   *
   * @param shared gives the copy of a certificate that all connections are to keep
   */
  public Report expand(Report sent, UnaryOperator<Certificate> shared) {
    if (sent.getShortReceipt().isEmpty()) {
      return sent;
    }
    Receipt receipt =
        Decoder.whole(
            sent.getShortReceipt().toByteArray(), "short receipt", in -> read(in, shared));
    return sent.toBuilder()
        .clearShortReceipt()
        .setConversation(Protos.bytes(receipt.conversation()))
        .setDigest(Protos.bytes(receipt.statement().digest()))
        .setReceipt(Protos.bytes(receipt.encode()))
        .build();
  }

  private Receipt read(Decoder in, UnaryOperator<Certificate> shared) {
    return new Receipt(
        new Statement(
            ConversationId.read(in),
            Head.read(in),
            in.hash(),
            in.optional(Decoder::hash).orElse(Hash.ZERO)),
        in.u32(),
        in.u32(),
        in.hashes(),
        readNode(in, shared),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }

  private Certificate readNode(Decoder in, UnaryOperator<Certificate> shared) {
    int place = in.u8();
    if (place > nodes.size() || place == PLACES) {
      throw in.malformed("names a node that was never given");
    }
    if (place == nodes.size()) {
      nodes.add(shared.apply(Certificate.read(in)));
    }
    return nodes.get(place);
  }
}
