package org.chainmail.client.content;

import com.google.common.math.IntMath;
import com.google.common.primitives.Bytes;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.chainmail.client.primitives.Aead;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;

/**
 * A file that the relay holds as encrypted chunks. This description travels inside a message, so
 * the sender's signature covers every chunk's hash and only members learn the key.
 *
 * <p>Chunks move one at a time: chat shares the connection, and waits behind one chunk at most.
 */
public final class Attachment {
  public static final int MAX_BYTES = 25 * 1024 * 1024;

  /** Leaves room for the nonce and the tag. */
  private static final int PLAIN_CHUNK_BYTES = Limits.CHUNK_BYTES - 64;

  private static final byte[] DIGEST = new Encoder().name("digest").toBytes();

  private final String name;
  private final String type;
  private final int size;
  private final byte[] key;
  private final List<Hash> chunks;

  private Attachment(String name, String type, int size, byte[] key, List<Hash> chunks) {
    if (size < 0 || size > MAX_BYTES || chunks.size() != chunkCount(size)) {
      throw new MalformedException("an attachment's size does not match its chunks");
    }
    this.name = name;
    this.type = type;
    this.size = size;
    this.key = key;
    this.chunks = List.copyOf(chunks);
  }

  /**
   * Removes a photo's hidden metadata, and encrypts the file under a key of its own. Completes once
   * a majority of replicas has saved every chunk, so a message sent afterwards is never more
   * durable than its file. Send it to that conversation and within 30 days, or the relay discards
   * the file and will not save the message.
   *
   * @param type a media type, such as "image/png"
   */
  public static <U> U upload(
      Carrier<?, U, ?> conversation, String name, String type, byte[] bytes) {
    return upload(conversation, new OutgoingFile(name, type, bytes));
  }

  /** As the other. Cancelling the result stops it. */
  public static <U> U upload(Carrier<?, U, ?> conversation, OutgoingFile file) {
    return conversation.upload(file);
  }

  /** A file that is being encrypted and saved, one chunk after another. */
  public static final class Upload {
    private final OutgoingFile file;
    private final byte[] key = new byte[Aead.KEY_BYTES];
    private final List<Hash> saved = new ArrayList<>();

    public Upload(OutgoingFile file, RandomGenerator secrets) {
      this.file = file;
      secrets.nextBytes(key);
    }

    /** Empty until every chunk is saved. */
    public Optional<Attachment> result() {
      return saved.size() < chunkCount(file.size())
          ? Optional.empty()
          : Optional.of(new Attachment(file.name(), file.type(), file.size(), key, saved));
    }

    public byte[] nextChunk(RandomGenerator secrets) {
      int start = saved.size() * PLAIN_CHUNK_BYTES;
      byte[] plain =
          Arrays.copyOfRange(file.bytes(), start, Math.min(file.size(), start + PLAIN_CHUNK_BYTES));
      return Aead.seal(key, context(saved.size()), plain, secrets);
    }

    public void onSaved(Hash digest) {
      saved.add(digest);
    }
  }

  /** Fails unless the relay supplies exactly the file that the sender signed for. */
  public <D> D download(Carrier<?, ?, D> conversation) {
    return conversation.download(this);
  }

  public int pieces() {
    return chunks.size();
  }

  /** One of the {@link #pieces} of the file, checked as {@link #download} checks the whole. */
  public <D> D piece(Carrier<?, ?, D> conversation, int number) {
    return conversation.piece(this, Objects.checkIndex(number, pieces()));
  }

  /** The file, if these are exactly its chunks as the relay stores them. */
  public Optional<byte[]> assemble(List<byte[]> boxes) {
    if (!boxes.stream().map(Hash::digest).toList().equals(chunks())) {
      return Optional.empty();
    }
    List<byte[]> pieces =
        IntStream.range(0, boxes.size())
            .mapToObj(n -> open(n, boxes.get(n)))
            .flatMap(Optional::stream)
            .toList();
    return pieces.size() == boxes.size()
        ? Optional.of(Bytes.concat(pieces.toArray(byte[][]::new)))
        : Optional.empty();
  }

  /** As the sender gave it: never use it as a path. */
  public String name() {
    return name;
  }

  public String type() {
    return type;
  }

  public int size() {
    return size;
  }

  public List<Hash> chunks() {
    return chunks;
  }

  /** Empty if the file was damaged when it was sent. */
  public Optional<byte[]> open(int number, byte[] box) {
    int expectedBytes = Math.min(PLAIN_CHUNK_BYTES, size - number * PLAIN_CHUNK_BYTES);
    return Aead.open(key, context(number), box).filter(plain -> plain.length == expectedBytes);
  }

  /** For a digest of the file that is to be kept no longer than its key. */
  public byte[] sealDigest(Hash digest, RandomGenerator secrets) {
    return Aead.seal(key, DIGEST, digest.bytes(), secrets);
  }

  public Optional<Hash> openDigest(byte[] box) {
    return Aead.open(key, DIGEST, box).map(Hash::of);
  }

  private static int chunkCount(int size) {
    return IntMath.divide(size, PLAIN_CHUNK_BYTES, RoundingMode.CEILING);
  }

  private static byte[] context(int number) {
    return new Encoder().name("attachment").u32(number).toBytes();
  }

  static Attachment read(Decoder in) {
    return new Attachment(in.name(), in.name(), in.u32(), in.raw(Aead.KEY_BYTES), in.hashes());
  }

  void write(Encoder out) {
    out.name(name).name(type).u32(size).raw(key).hashes(chunks);
  }
}
