package org.chainmail.protocol.evidence;

import com.google.common.collect.ImmutableSet;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Trust;

/**
 * Two receipts that cannot lie on one chain. Only relay keys can make these, so it convicts the
 * nodes that signed, whoever presents it. Believe it only if {@link #flaw} finds none.
 *
 * @param proofs none, if the receipts contradict each other as they stand. One: what the longer
 *     chain held at the shorter one's index. Two: a path under each receipt, which give different
 *     roots to the same subtree.
 */
public record Evidence(Receipt shorter, Receipt longer, List<PrefixProof> proofs) {
  static final byte[] MAGIC = "CMEV".getBytes(StandardCharsets.US_ASCII);

  /**
   * As {@link #flaw(Trust)}, for evidence that may have been made just now. Whoever stole a key can
   * go on signing with it.
   *
   * @param revoked whether the authority has revoked the certificate with this id
   */
  public Optional<String> flaw(Trust trust, Predicate<Hash> revoked) {
    return flaw(trust)
        .or(
            () ->
                nodes().stream()
                    .filter(node -> revoked.test(node.id()))
                    .findFirst()
                    .map(node -> "the key of node " + node.subject() + " is revoked"));
  }

  /** Why this proves nothing, as a clause, or empty if it proves a fork. Needs no network. */
  public Optional<String> flaw(Trust trust) {
    if (!showsContradiction()) {
      return Optional.of(
          "it does not show that its receipts contradict each other, in order and with no needless"
              + " proof");
    }
    for (Receipt receipt : List.of(shorter, longer)) {
      if (!receipt.isAuthentic(trust)) {
        return Optional.of(
            "no relay node of this authority signed its receipt for entry "
                + receipt.head().index());
      }
    }
    return Optional.empty();
  }

  /** It checks no signature. */
  boolean showsContradiction() {
    if (proofs.size() < 2) {
      return Comparison.of(shorter, longer, proofs.stream().findFirst())
          .equals(new Comparison.Forked(this));
    }
    Optional<Frontier> one = proofs.getFirst().through(shorter.statement());
    Optional<Frontier> other = proofs.getLast().through(longer.statement());
    return Comparison.of(shorter, longer, Optional.empty()) instanceof Comparison.Unresolved
        && shorter.conversation().equals(longer.conversation())
        && index() < longer.head().index()
        && one.isPresent()
        && other.isPresent()
        && one.get().clashesWith(other.get());
  }

  public ConversationId conversation() {
    return shorter.conversation();
  }

  /** The two histories differ at this index or before it. */
  public long index() {
    return shorter.head().index();
  }

  /** The one or two nodes that signed. */
  public ImmutableSet<Certificate> nodes() {
    return ImmutableSet.of(shorter.node(), longer.node());
  }

  /** What a successor's founding record cites. */
  public Hash digest() {
    return Hash.digest(encode());
  }

  /** One sentence for people. */
  public String describe() {
    List<String> names = nodes().stream().map(node -> node.subject().name()).toList();
    return "The relay (%s %s) signed two histories that differ at or before entry %d."
        .formatted(names.size() == 1 ? "node" : "nodes", String.join(" and ", names), index());
  }

  Encoder write(Encoder out) {
    longer.write(shorter.write(out.raw(MAGIC).version())).u8(proofs.size());
    proofs.forEach(proof -> proof.write(out));
    return out;
  }

  /** Also the content of an evidence file. */
  public byte[] encode() {
    return write(new Encoder(2048)).toBytes();
  }

  static Evidence read(Decoder in) {
    if (!Arrays.equals(in.raw(MAGIC.length), MAGIC)) {
      throw in.malformed("does not start as evidence does");
    }
    in.version();
    Receipt shorter = Receipt.read(in);
    Receipt longer = Receipt.read(in);
    int proofs = in.choice(List.of(0, 1, 2));
    return new Evidence(
        shorter, longer, Stream.generate(() -> PrefixProof.read(in)).limit(proofs).toList());
  }

  public static Evidence decode(byte[] bytes) {
    return Decoder.whole(bytes, "evidence", Evidence::read);
  }
}
