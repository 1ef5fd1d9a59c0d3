package org.chainmail.protocol.evidence;

import java.util.List;
import java.util.function.Function;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.Trust;

/**
 * A member device's signed word that its own verified chain matches a statement. One signature
 * covers a Merkle tree of statements, so a device signs once however many heads it reports.
 *
 * @param signedAtMillis by the member's clock, or {@link #UNDATED}
 * @param position where the statement stands in its batch
 */
public record Endorsement(
    long signedAtMillis,
    int position,
    int batchSize,
    List<Hash> path,
    Certificate member,
    byte[] signature) {
  public static final long UNDATED = 0;

  /** The digests of some statements, as the tree that one signature covers. */
  public static final class Batch {
    private final Merkle.Subtrees tree;
    private final int size;
    private final long signedAtMillis;

    /** There must be at least one digest. */
    public Batch(List<Hash> digests, long signedAtMillis) {
      this.tree = Merkle.Subtrees.ofLeaves(digests);
      this.size = digests.size();
      this.signedAtMillis = signedAtMillis;
    }

    public byte[] sign(Signer member) {
      return member.sign(Purpose.HEAD, digest(Merkle.root(tree, size), signedAtMillis));
    }

    /** What shows, without the rest of the batch, that the member signed one statement. */
    public Endorsement endorsement(int position, Certificate member, byte[] signature) {
      List<Hash> path = Merkle.path(tree, position, size);
      return new Endorsement(signedAtMillis, position, size, path, member, signature);
    }
  }

  public boolean covers(Statement statement, Trust trust) {
    return Merkle.rootOf(statement.digest(), position, batchSize, path)
        .map(root -> digest(root, signedAtMillis))
        .filter(digest -> trust.signed(member, Role.DEVICE, Purpose.HEAD, digest, signature))
        .isPresent();
  }

  private static Hash digest(Hash root, long signedAtMillis) {
    return signedAtMillis == UNDATED
        ? root
        : Purpose.HEAD.hash(new Encoder(Hash.BYTES + 8).hash(root).u64(signedAtMillis).toBytes());
  }

  public Encoder write(Encoder out) {
    return member.write(writePlace(out)).raw(signature);
  }

  /** For a holder that keeps the certificate apart. */
  public byte[] encodeWithoutMember() {
    return writePlace(new Encoder()).raw(signature).toBytes();
  }

  private Encoder writePlace(Encoder out) {
    out.bool(signedAtMillis != UNDATED);
    if (signedAtMillis != UNDATED) {
      out.u64(signedAtMillis);
    }
    return out.u8(position >> 16).u16(position).u32(batchSize).hashes(path);
  }

  public static Endorsement read(Decoder in) {
    return read(in, Certificate::read);
  }

  /** The flag is what was the top byte of the position, before endorsements had dates. */
  public static Endorsement read(Decoder in, Function<Decoder, Certificate> member) {
    boolean dated = in.bool();
    long signedAtMillis = dated ? in.u64() : UNDATED;
    if (dated && signedAtMillis == UNDATED) {
      throw in.malformed("has an endorsement whose date is zero");
    }
    return new Endorsement(
        signedAtMillis,
        in.u8() << 16 | in.u16(),
        in.u32(),
        in.hashes(),
        member.apply(in),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }
}
