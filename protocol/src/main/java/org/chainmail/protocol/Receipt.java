package org.chainmail.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * A relay node's signed word that a majority has saved a chain through a head. One signature covers
 * a Merkle tree of statements, so a busy node signs once for each batch.
 *
 * @param position where the statement stands in its batch
 */
public record Receipt(
    Statement statement,
    int position,
    int batchSize,
    List<Hash> path,
    Certificate node,
    byte[] signature) {
  /** An encoding's size without its path and certificate. */
  public static final int FIXED_BYTES =
      1 + Statement.BYTES + 3 * Integer.BYTES + Ed25519.SIGNATURE_BYTES;

  public static Receipt sign(Statement statement, Signer node) {
    return signAll(List.of(statement), node).getFirst();
  }

  /** Gives one receipt for each statement, in order. There must be at least one. */
  public static List<Receipt> signAll(List<Statement> statements, Signer node) {
    int size = statements.size();
    WholeTree tree = new WholeTree(statements.stream().map(Statement::digest).toList());
    byte[] signature = node.sign(Purpose.RECEIPT, tree.root());
    List<Receipt> receipts = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      List<Hash> path = tree.path(i);
      receipts.add(new Receipt(statements.get(i), i, size, path, node.certificate(), signature));
    }
    return receipts;
  }

  /** Whether a certified relay node signed it. The caller checks that the node is not revoked. */
  public boolean isAuthentic(Trust trust) {
    return Merkle.rootOf(statement.digest(), position, batchSize, path)
        .filter(root -> trust.signed(node, Role.RELAY, Purpose.RECEIPT, root, signature))
        .isPresent();
  }

  public ConversationId conversation() {
    return statement.conversation();
  }

  public Head head() {
    return statement.head();
  }

  public Encoder write(Encoder out) {
    statement.write(out.version()).u32(position).u32(batchSize).hashes(path);
    return node.write(out).raw(signature);
  }

  public byte[] encode() {
    return write(new Encoder(FIXED_BYTES + path.size() * Hash.BYTES + node.encodedBytes()))
        .toBytes();
  }

  public static Receipt read(Decoder in) {
    in.version();
    return new Receipt(
        Statement.read(in),
        in.u32(),
        in.u32(),
        in.hashes(),
        Certificate.read(in),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }

  public static Receipt decode(byte[] bytes) {
    return Decoder.whole(bytes, "receipt", Receipt::read);
  }
}
