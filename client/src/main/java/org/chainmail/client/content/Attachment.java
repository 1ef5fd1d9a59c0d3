package org.chainmail.client.content;

import com.google.common.math.IntMath;
import java.io.ByteArrayOutputStream;
import java.math.RoundingMode;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.crypto.Aead;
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

  private static final Duration CHUNK_PATIENCE = Duration.ofSeconds(30);
  private static final SecureRandom RANDOM = new SecureRandom();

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
   * durable than its file. Send it within 30 days, or the relay discards the file and will not save
   * the message.
   *
   * @param type a media type, such as "image/png"
   */
  public static CompletableFuture<Attachment> upload(
      Conversation conversation, String name, String type, byte[] bytes) {
    return upload(conversation, new OutgoingFile(name, type, bytes));
  }

  /** As {@link #upload(Conversation, String, String, byte[])}. Cancelling the result stops it. */
  public static CompletableFuture<Attachment> upload(Conversation conversation, OutgoingFile file) {
    byte[] bytes = file.bytes();
    CompletableFuture<Attachment> saved = new CompletableFuture<>();
    byte[] key = new byte[Aead.KEY_BYTES];
    RANDOM.nextBytes(key);
    List<Hash> chunks = new ArrayList<>();
    var _ =
        inTurn(
                chunkCount(bytes.length),
                number -> {
                  if (saved.isCancelled()) {
                    throw new CancellationException();
                  }
                  int start = number * PLAIN_CHUNK_BYTES;
                  byte[] plain =
                      Arrays.copyOfRange(
                          bytes, start, Math.min(bytes.length, start + PLAIN_CHUNK_BYTES));
                  return conversation
                      .putDraftChunk(Aead.seal(key, context(number), plain, RANDOM))
                      .thenAccept(chunks::add);
                })
            .thenApply(
                _ ->
                    saved.complete(
                        new Attachment(file.name(), file.type(), bytes.length, key, chunks)))
            .exceptionally(saved::completeExceptionally);
    return saved;
  }

  /** Fails unless the relay supplies exactly the file that the sender signed for. */
  public CompletableFuture<byte[]> download(Conversation conversation) {
    ByteArrayOutputStream file = new ByteArrayOutputStream(size);
    return inTurn(chunks.size(), number -> piece(conversation, number).thenAccept(file::writeBytes))
        .thenApply(_ -> file.toByteArray());
  }

  public int pieces() {
    return chunks.size();
  }

  /** One of the {@link #pieces} of the file, checked as {@link #download} checks the whole. */
  public CompletableFuture<byte[]> piece(Conversation conversation, int number) {
    return conversation
        .getChunk(chunks.get(number))
        .thenApply(box -> open(number, box))
        .orTimeout(CHUNK_PATIENCE.toSeconds(), TimeUnit.SECONDS);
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

  List<Hash> chunks() {
    return chunks;
  }

  private byte[] open(int number, byte[] box) {
    int expectedBytes = Math.min(PLAIN_CHUNK_BYTES, size - number * PLAIN_CHUNK_BYTES);
    return Aead.open(key, context(number), box)
        .filter(plain -> plain.length == expectedBytes)
        .orElseThrow(() -> new ChainmailException("the file was damaged when it was sent"));
  }

  private static CompletableFuture<Void> inTurn(
      int count, IntFunction<CompletableFuture<Void>> step) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (int i = 0; i < count; i++) {
      int number = i;
      done =
          done.thenCompose(
              _ -> step.apply(number).orTimeout(CHUNK_PATIENCE.toSeconds(), TimeUnit.SECONDS));
    }
    return done;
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
