package org.chainmail.client.crypto;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.client.NewConversation;
import org.chainmail.client.people.Board;
import org.chainmail.client.primitives.Aead;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;

/**
 * What is encrypted directly under an epoch key, in the layouts of docs/encryption.md. Applications
 * do not need this class. Its randomness is an argument so that test data can be derived from a
 * seed; anything real must pass a {@link java.security.SecureRandom}.
 */
public final class Sealing {
  private static final byte[] EPOCH = tag("epoch");
  private static final byte[] MARK = tag("mark");
  private static final byte[] TITLE = tag("title");

  /** The nonce of a box with a {@link Board}'s title starts so, for devices that lack the key. */
  private static final byte[] CHANNEL = "NOTE".getBytes(StandardCharsets.US_ASCII);

  /** A nonce, a version, no title, no keys and a tag. Version 2 adds its maker. */
  private static final int UNTITLED_BYTES = 12 + 1 + 4 + 4 + 16;

  /**
   * What the entry that opens an epoch tells the holders of its key.
   *
   * @param maker the device that made the key, so that nobody else can post this box as their own.
   *     Version 1 names none.
   * @param title counts only in a founding record
   */
  public record EpochSecrets(Optional<Hash> maker, String title, List<EpochKey> earlierKeys) {}

  private Sealing() {}

  /** The {@code sealed} field of a founding record or an epoch entry. */
  public static byte[] sealEpoch(EpochKey key, EpochSecrets secrets, RandomGenerator random) {
    Encoder plain = new Encoder().version(secrets.maker().isPresent());
    secrets.maker().ifPresent(plain::hash);
    plain.blob(secrets.title().getBytes(StandardCharsets.UTF_8));
    plain.list(secrets.earlierKeys(), EpochKey::write);
    return Aead.seal(key.secret(), EPOCH, plain.toBytes(), markOf(secrets.title()), random);
  }

  /** Seals a founding's box again, with a nonce that ends in a label. Its key must be unused. */
  public static byte[] labelled(EpochKey key, byte[] sealed, long label, RandomGenerator random) {
    byte[] nonce = Bytes.concat(Arrays.copyOf(sealed, CHANNEL.length), Longs.toByteArray(label));
    byte[] plain = Aead.open(key.secret(), EPOCH, sealed).orElseThrow();
    return Aead.seal(key.secret(), EPOCH, plain, nonce, random);
  }

  /** Random, if the box was given none. */
  public static long labelOf(byte[] sealed) {
    return ByteBuffer.wrap(Arrays.copyOf(sealed, Aead.NONCE_BYTES)).getLong(CHANNEL.length);
  }

  private static byte[] markOf(String title) {
    return Board.inTitle(title).isPresent() ? CHANNEL : new byte[0];
  }

  /** Whether the box says that it holds a channel's title. Releases up to 0.5.0 marked none. */
  public static boolean marksChannel(byte[] sealed) {
    return Arrays.equals(Arrays.copyOf(sealed, CHANNEL.length), CHANNEL);
  }

  /** Whether a founding record's box holds a title, which its length shows without the key. */
  public static boolean holdsTitle(byte[] sealed) {
    return sealed.length > UNTITLED_BYTES && sealed.length != UNTITLED_BYTES + Hash.BYTES;
  }

  /** The length of the title in the box of a first founding that names its maker. */
  public static int titleBytes(byte[] sealed) {
    return sealed.length - UNTITLED_BYTES - Hash.BYTES;
  }

  /** Whether a successor's box is as long as one with earlier keys and no title. */
  public static boolean mayHoldOnlyKeys(byte[] sealed) {
    return (sealed.length - UNTITLED_BYTES) % Hash.BYTES == 0;
  }

  public static Optional<EpochSecrets> openEpoch(EpochKey key, byte[] sealed) {
    // A member's nonsense is unreadable, and nothing worse.
    return MalformedException.orEmpty(
        () ->
            Aead.open(key.secret(), EPOCH, sealed)
                .map(plain -> Decoder.whole(plain, "plaintext", Sealing::secrets)));
  }

  private static EpochSecrets secrets(Decoder in) {
    Optional<Hash> maker = in.isSecondVersion() ? Optional.of(in.hash()) : Optional.empty();
    return new EpochSecrets(maker, title(in), in.list(EpochKey::read));
  }

  private static String title(Decoder in) {
    byte[] title = in.blob();
    if (title.length > NewConversation.TITLE_BYTES || !Utf8.isWellFormed(title)) {
      throw in.malformed("has a title that is too long, or not UTF-8");
    }
    return new String(title, StandardCharsets.UTF_8);
  }

  public static Control.Rename sealTitle(
      EpochKey key, long closings, String title, RandomGenerator random) {
    byte[] plain = new Encoder().blob(title.getBytes(StandardCharsets.UTF_8)).toBytes();
    return new Control.Rename(
        key.commitment(), closings, Aead.seal(key.secret(), TITLE, plain, markOf(title), random));
  }

  public static Optional<String> openTitle(Map<Hash, EpochKey> keys, Control.Rename rename) {
    return MalformedException.orEmpty(
        () ->
            Optional.ofNullable(keys.get(rename.epoch()))
                .flatMap(key -> Aead.open(key.secret(), TITLE, rename.sealed()))
                .map(plain -> Decoder.whole(plain, "plaintext", Sealing::title)));
  }

  /** A read mark: the key's commitment, then a box. */
  public static byte[] sealMark(EpochKey key, byte[] mark, RandomGenerator random) {
    return Bytes.concat(key.commitment().bytes(), Aead.seal(key.secret(), MARK, mark, random));
  }

  public static Optional<byte[]> openMark(Map<Hash, EpochKey> keys, byte[] sealed) {
    return Optional.ofNullable(keys.get(Hash.of(Arrays.copyOf(sealed, Hash.BYTES))))
        .flatMap(key -> Aead.open(key.secret(), MARK, sealed, Hash.BYTES));
  }

  static byte[] tag(String use) {
    return ("chainmail/1/sealed-" + use + "\0").getBytes(StandardCharsets.US_ASCII);
  }
}
