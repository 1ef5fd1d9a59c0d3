package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Link;

/**
 * An entry as it is stored, without what the store holds elsewhere: the sender's certificate, the
 * hash of its base, its epoch, and the smallest Merkle subtrees. That saves two fifths of a typical
 * message.
 *
 * <pre>
 * hash (32), the subtrees from level 3 up that end here (32 each),
 * varint distance to the entry that opened its epoch (0 unless it is a message),
 * the start of the sender's digest (16), varint distance to the base (0 in a founding), version,
 * varint seq, kind, bool and checkpoint (32) unless it is zero, the entry up to its certificate,
 * signature (64)
 * </pre>
 *
 * @param level that of the largest subtree that ends here
 */
record PackedEntry(ByteBuffer bytes, int level) {
  /** Lower subtrees are computed from their leaves. */
  static final int LOWEST_LEVEL = 3;

  /** Of an encoded entry in any version: version, seq, kind, epoch, base and checkpoint. */
  private static final int FIXED_BYTES = 1 + 8 + 1 + 8 + 3 * Hash.BYTES;

  static final int KIND_AT = 1 + 8;

  /** What lies between the hashes and the rest of the entry. */
  private record Fields(
      long epochDistance,
      Hash sender,
      long baseDistance,
      byte version,
      long seq,
      byte kind,
      Hash checkpoint) {
    static Fields read(ByteBuffer in) {
      return new Fields(
          varint(in),
          new Hash(in.getLong(), in.getLong(), 0, 0),
          varint(in),
          in.get(),
          varint(in),
          in.get(),
          in.get() == 1 ? Hashes.get(in) : Hash.ZERO);
    }
  }

  /** No more than this is written for an entry, which holds a certificate besides. */
  static int mostBytes(Link link, ByteString encoded) {
    return encoded.size() + link.subtrees().size() * Hash.BYTES;
  }

  /** {@code opened} is the index of the entry that opened a message's epoch, or else its own. */
  static void write(
      long index, Link link, long opened, Entry entry, ByteString encoded, ByteBuffer out) {
    Hashes.put(out, link.hash());
    for (int level = LOWEST_LEVEL; level <= link.subtrees().size(); level++) {
      Hashes.put(out, link.subtree(level));
    }
    Header header = entry.header();
    Hash sender = entry.sender().digest();
    putVarint(out, index - opened).putLong(sender.a()).putLong(sender.b());
    putVarint(out, index - header.base().index()).put(encoded.byteAt(0));
    putVarint(out, header.seq()).put(encoded.byteAt(KIND_AT));
    if (header.checkpoint().equals(Hash.ZERO)) {
      out.put((byte) 0);
    } else {
      Hashes.put(out.put((byte) 1), header.checkpoint());
    }
    int bodyAt = FIXED_BYTES + (header.isLinked() ? Hash.BYTES : 0) + 1;
    int bodyEnd = bodyAt + (entry.isErased() ? Hash.BYTES : Integer.BYTES + entry.bodyBytes());
    encoded.substring(FIXED_BYTES, bodyEnd).copyTo(out);
    encoded.substring(encoded.size() - Ed25519.SIGNATURE_BYTES).copyTo(out);
  }

  Hash hash() {
    return Hashes.at(bytes, 0);
  }

  Hash subtree(int level) {
    return Hashes.at(bytes, (1 + level - LOWEST_LEVEL) * Hash.BYTES);
  }

  /** The same, unless it is a message that has its body. */
  PackedEntry withoutBody() {
    ByteBuffer in = afterHashes();
    boolean isMessage = Fields.read(in).epochDistance > 0;
    int flagAt = in.position();
    if (!isMessage || in.get() == 0) {
      return new PackedEntry(bytes.slice(), level);
    }
    byte[] body = new byte[in.getInt()];
    in.get(body);
    ByteBuffer out = ByteBuffer.allocate(flagAt + 1 + Hash.BYTES + in.remaining());
    Hashes.put(out.put(bytes.slice(0, flagAt)).put((byte) 0), Hash.digest(body));
    return new PackedEntry(out.put(in).flip(), level);
  }

  /** Gives the entry exactly as it was encoded. */
  ByteString unpack(
      long index,
      LongFunction<Hash> hashAt,
      LongFunction<Hash> epochOpenedAt,
      Function<Hash, byte[]> certificateOf) {
    ByteBuffer in = afterHashes();
    Fields fields = Fields.read(in);
    byte[] certificate = certificateOf.apply(fields.sender);
    long base = index - fields.baseDistance;
    byte[] encoded = new byte[FIXED_BYTES + in.remaining() + certificate.length];
    ByteBuffer out =
        ByteBuffer.wrap(encoded).put(fields.version).putLong(fields.seq).put(fields.kind);
    Hashes.put(
        out,
        fields.epochDistance == 0 ? Hash.ZERO : epochOpenedAt.apply(index - fields.epochDistance));
    Hashes.put(out.putLong(base), index == 0 ? Hash.ZERO : hashAt.apply(base));
    int signatureAt = in.limit() - Ed25519.SIGNATURE_BYTES;
    Hashes.put(out, fields.checkpoint).put(in.limit(signatureAt)).put(certificate);
    out.put(in.limit(bytes.limit()));
    return Protos.bytes(encoded);
  }

  private ByteBuffer afterHashes() {
    return bytes.slice().position((1 + Math.max(0, level - LOWEST_LEVEL + 1)) * Hash.BYTES);
  }

  /** Seven bits at a time from the lowest, and a top bit that says that more follow. */
  private static ByteBuffer putVarint(ByteBuffer out, long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    return out.put((byte) rest);
  }

  private static long varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = in.get();
      value |= (next & 0x7fL) << shift;
    }
    return value;
  }
}
