package org.chainmail.protocol.evidence;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;

/** Takes an export apart, in order. It throws {@link MalformedException} for any other layout. */
final class ExportReader {
  static final byte[] MAGIC = "CMEX".getBytes(StandardCharsets.US_ASCII);
  static final int VERSION = 2;

  /** As {@link #VERSION}, but the successor's opening follows in place of the signature. */
  static final int CONTINUED_VERSION = 6;

  private static final int MOST_CHUNKS = 128;

  /** It lists epoch keys in its opening, and has no disclosures and no closing signature. */
  private static final int FIRST_VERSION = 1;

  private static final int FIRST_EXTRACT_VERSION = 3;

  record Row(Entry entry, Disclosure disclosure, List<byte[]> chunks) {}

  private final MessageDigest read = Hash.newSha256();
  private final DataInputStream in;
  private final Map<Hash, Disclosure> listedKeys = new HashMap<>();
  private SignedHead head;
  private int version;
  private Optional<Extent> extent = Optional.empty();

  /** The stream must stand just after the magic. */
  ExportReader(InputStream file) throws IOException {
    read.update(MAGIC);
    in = new DataInputStream(new DigestInputStream(file, read));
    head = Decoder.whole(readBlock(), "export", this::readOpening);
  }

  private SignedHead readOpening(Decoder opening) {
    version = opening.u8();
    if (version < FIRST_VERSION || version > Extent.NEWEST_VERSION) {
      throw opening.malformed("has format version " + version + ", which this release cannot read");
    }
    SignedHead signed = SignedHead.read(opening);
    if (version == FIRST_VERSION) {
      for (byte[] key : opening.list(Decoder::blob)) {
        listedKeys.put(Purpose.EPOCH_KEY.hash(key), new Disclosure(Disclosure.Kind.EPOCH_KEY, key));
      }
    }
    if (version >= FIRST_EXTRACT_VERSION && version != CONTINUED_VERSION) {
      extent = Optional.of(Extent.read(opening, version));
    }
    return signed;
  }

  /** Call it after a part's last entry. False if no part follows. */
  boolean nextPart() throws IOException {
    if (version != CONTINUED_VERSION) {
      return false;
    }
    SignedHead next = Decoder.whole(readBlock(), "export", this::readOpening);
    if ((version != VERSION && version != CONTINUED_VERSION)
        || !next.member().equals(head.member())) {
      throw new MalformedException("a later part is from another export");
    }
    head = next;
    return true;
  }

  Optional<Extent> extent() {
    return extent;
  }

  SignedHead head() {
    return head;
  }

  Row next() throws IOException {
    Entry entry = Entry.decode(head.receipt().conversation(), readBlock());
    return new Row(
        entry,
        version == FIRST_VERSION
            ? listedKeys.getOrDefault(entry.header().epoch(), Disclosure.NOTHING)
            : Disclosure.decode(readBlock()),
        extent.isPresent() ? readChunks() : List.of());
  }

  private List<byte[]> readChunks() throws IOException {
    int count = Decoder.whole(in.readNBytes(Integer.BYTES), "export", Decoder::u32);
    MalformedException.requireAtMost(count, MOST_CHUNKS, "the number of a file's chunks");
    List<byte[]> chunks = new ArrayList<>();
    while (chunks.size() < count) {
      chunks.add(readBlock());
      MalformedException.requireAtMost(
          chunks.getLast().length, Limits.CHUNK_BYTES, "a chunk's size");
    }
    return chunks;
  }

  /** Call it after the last part. */
  void finish(Trust trust) throws IOException {
    if (version != FIRST_VERSION) {
      Hash digest = Hash.of(read.digest());
      byte[] signature =
          Decoder.whole(readBlock(), "export's signature", it -> it.raw(Ed25519.SIGNATURE_BYTES));
      if (!trust.signed(head.member(), Role.DEVICE, Purpose.EXPORT, digest, signature)) {
        throw new MalformedException("it was changed after its exporter signed it");
      }
    }
    if (in.read() >= 0) {
      throw new MalformedException("bytes follow its head");
    }
  }

  private byte[] readBlock() throws IOException {
    try {
      int length = in.readInt();
      if (length < 0 || length > Limits.FRAME_BYTES) {
        throw new MalformedException("the export has a block that is too large");
      }
      byte[] block = new byte[length];
      in.readFully(block);
      return block;
    } catch (EOFException e) {
      throw new MalformedException("the export is cut off");
    }
  }
}
