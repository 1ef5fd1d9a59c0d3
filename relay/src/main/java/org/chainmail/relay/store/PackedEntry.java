package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Verdict;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.Protos;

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
 */
final class PackedEntry {
  /** Lower subtrees are computed from their leaves. */
  static final int LOWEST_LEVEL = 3;

  private static final int ID_BYTES = 16;

  /** Of an encoded entry in any version: version, seq, kind, epoch, base and checkpoint. */
  private static final int FIXED_BYTES = 1 + 8 + 1 + 8 + 3 * Hash.BYTES;

  private static final int KIND_AT = 1 + 8;

  private PackedEntry() {}

  static byte[] certificateKey(Hash id) {
    return certificateKey(Arrays.copyOf(id.bytes(), ID_BYTES));
  }

  private static byte[] certificateKey(byte[] idStart) {
    return Table.CERTIFICATE.key().raw(idStart).toBytes();
  }

  /** The step must be the entry's own. */
  static byte[] pack(Verdict.Extends step, Entry entry, ByteString encoded) {
    long index = step.state().head().index();
    Link link = step.link();
    Encoder links = new Encoder(encoded.size()).hash(link.hash());
    for (int level = LOWEST_LEVEL; level <= link.subtrees().size(); level++) {
      links.hash(link.subtree(level));
    }
    long opened =
        entry.header().kind() == Kind.MESSAGE
            ? Objects.requireNonNull(step.state().access().openEpochs().get(entry.header().epoch()))
            : index;
    return pack(links.raw(varint(index - opened)), index, entry, encoded);
  }

  /** A record with its entry replaced by another form of the same. */
  static byte[] repack(byte[] record, long index, Entry entry) {
    int last = linkBytes(index);
    while (record[last] < 0) { // A varint's top bit says that it goes on.
      last++;
    }
    Encoder links = new Encoder().raw(Arrays.copyOf(record, last + 1));
    return pack(links, index, entry, Protos.bytes(entry.encode()));
  }

  private static byte[] pack(Encoder out, long index, Entry entry, ByteString encoded) {
    Header header = entry.header();
    out.raw(Arrays.copyOf(entry.sender().digest().bytes(), ID_BYTES));
    out.raw(varint(index - header.base().index())).u8(encoded.byteAt(0));
    out.raw(varint(header.seq())).u8(encoded.byteAt(KIND_AT));
    boolean hasCheckpoint = !header.checkpoint().equals(Hash.ZERO);
    out.bool(hasCheckpoint);
    if (hasCheckpoint) {
      out.hash(header.checkpoint());
    }
    int signatureAt = encoded.size() - Ed25519.SIGNATURE_BYTES;
    out.raw(
        encoded.substring(FIXED_BYTES, signatureAt - entry.sender().encode().length).toByteArray());
    return out.raw(encoded.substring(signatureAt).toByteArray()).toBytes();
  }

  private static byte[] varint(long value) {
    byte[] bytes = new byte[CodedOutputStream.computeUInt64SizeNoTag(value)];
    try {
      CodedOutputStream.newInstance(bytes).writeUInt64NoTag(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static Hash hash(byte[] record) {
    return Hash.of(Arrays.copyOf(record, Hash.BYTES));
  }

  static Hash subtree(byte[] record, int level) {
    int at = (1 + level - LOWEST_LEVEL) * Hash.BYTES;
    return Hash.of(Arrays.copyOfRange(record, at, at + Hash.BYTES));
  }

  /** Gives the entry exactly as it was encoded. */
  static ByteString unpack(
      byte[] record,
      long index,
      LongFunction<Hash> hashAt,
      LongFunction<Hash> epochOpenedAt,
      Function<ByteString, byte[]> certificateAt) {
    try {
      CodedInputStream in = CodedInputStream.newInstance(record);
      in.skipRawBytes(linkBytes(index));
      long opened = index - in.readUInt64();
      byte[] certificate =
          certificateAt.apply(Protos.bytes(certificateKey(in.readRawBytes(ID_BYTES))));
      long base = index - in.readUInt64();
      Encoder out = new Encoder(record.length + FIXED_BYTES + certificate.length);
      out.u8(in.readRawByte())
          .u64(in.readUInt64())
          .u8(in.readRawByte())
          .hash(opened == index ? Hash.ZERO : epochOpenedAt.apply(opened));
      (index == 0 ? Head.ZERO : new Head(base, hashAt.apply(base))).write(out);
      out.raw(in.readBool() ? in.readRawBytes(Hash.BYTES) : Hash.ZERO.bytes());
      out.raw(in.readRawBytes(record.length - in.getTotalBytesRead() - Ed25519.SIGNATURE_BYTES));
      return Protos.bytes(
          out.raw(certificate).raw(in.readRawBytes(Ed25519.SIGNATURE_BYTES)).toBytes());
    } catch (IOException e) {
      throw new StorageException(StorageException.Cause.DAMAGE, "a stored entry: " + e);
    }
  }

  private static int linkBytes(long index) {
    int subtrees = Long.numberOfTrailingZeros(index + 1);
    return (1 + Math.max(0, subtrees - LOWEST_LEVEL + 1)) * Hash.BYTES;
  }
}
