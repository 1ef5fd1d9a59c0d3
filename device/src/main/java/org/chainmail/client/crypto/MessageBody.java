package org.chainmail.client.crypto;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.client.Letter;
import org.chainmail.client.SendId;
import org.chainmail.client.primitives.Aead;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.protocol.evidence.Disclosure;
import org.jspecify.annotations.Nullable;

/**
 * A message entry's body, in the layout of docs/encryption.md. Each has a key of its own, derived
 * from the epoch's, so that one message can be disclosed without any other. The body commits to
 * that key, because an AEAD alone lets a sender make one box that opens two ways under two keys.
 *
 * <p>Bodies of the first format, sealed directly under the epoch key, are read and never written.
 */
public final class MessageBody {
  private static final byte[] MESSAGE = Sealing.tag("message");
  private static final int PLAINTEXT_VERSION = 1;

  /** Where the first format has a random nonce, so that no key is needed to tell them apart. */
  private static final byte[] MARKER = "CMBODY\0\2".getBytes(StandardCharsets.US_ASCII);

  // send id, marker, nonce, commitment, ciphertext and tag
  private static final int NONCE_AT = SendId.BYTES + MARKER.length;
  private static final int COMMITMENT_AT = NONCE_AT + Aead.NONCE_BYTES;
  private static final int CIPHERTEXT_AT = COMMITMENT_AT + Hash.BYTES;

  private MessageBody() {}

  /** The randomness is an argument so that test data can be derived from a seed. */
  public static byte[] seal(
      EpochKey epoch,
      ConversationId conversation,
      Hash device,
      Letter letter,
      RandomGenerator random) {
    byte[] nonce = new byte[Aead.NONCE_BYTES];
    random.nextBytes(nonce);
    return seal(epoch, conversation, device, letter, nonce);
  }

  /**
   * With a nonce that follows from a random secret and from all that is sealed. Whoever has that
   * secret gets the same body again, and never one nonce for two letters.
   */
  public static byte[] seal(
      EpochKey epoch, ConversationId conversation, Hash device, Letter letter, Hash secret) {
    byte[] sealed =
        Bytes.concat(
            epoch.commitment().bytes(),
            context(conversation, device, letter.id()),
            plaintextOf(letter));
    byte[] nonce = Arrays.copyOf(Primitives.hmacSha256(secret.bytes(), sealed), Aead.NONCE_BYTES);
    return seal(epoch, conversation, device, letter, nonce);
  }

  private static byte[] seal(
      EpochKey epoch, ConversationId conversation, Hash device, Letter letter, byte[] nonce) {
    byte[] context = context(conversation, device, letter.id());
    byte[] key = derive(epoch, device, nonce);
    return Bytes.concat(
        letter.id().bytes(),
        MARKER,
        nonce,
        Purpose.MESSAGE_KEY.hash(key).bytes(),
        Primitives.chaChaPolyEncrypt(key, nonce, context, plaintextOf(letter)));
  }

  /** Empty if the entry's sender did not seal a letter in this epoch. */
  public static Optional<Letter> open(EpochKey epoch, Entry entry) {
    Box box = Box.of(entry);
    return box == null ? Optional.empty() : box.open(box.keyIn(epoch));
  }

  /** Empty unless the disclosure is of a kind that this body allows, and opens it. */
  public static Optional<Letter> open(Disclosure disclosure, Entry entry) {
    Box box = Box.of(entry);
    if (box == null) {
      return Optional.empty();
    }
    byte[] bytes = disclosure.bytes();
    boolean isKey = bytes.length == Aead.KEY_BYTES;
    return switch (disclosure.kind()) {
      case NOTHING -> Optional.empty();
      case MESSAGE_KEY -> isKey && box.hasOwnKey() ? box.open(bytes) : Optional.empty();
      case EPOCH_KEY ->
          isKey && new EpochKey(bytes).commitment().equals(entry.header().epoch())
              ? box.open(box.keyIn(new EpochKey(bytes)))
              : Optional.empty();
      case PLAINTEXT -> box.hasOwnKey() ? Optional.empty() : parse(box.id(), bytes);
    };
  }

  /**
   * The least that lets someone else read this message.
   *
   * @param closed whether no further message can land in its epoch. Only then may a body of the
   *     first format be proved, since that takes the epoch's key.
   */
  public static Disclosure disclose(EpochKey epoch, boolean closed, Entry entry) {
    Box box = Box.of(entry);
    if (box == null) {
      return Disclosure.NOTHING;
    }
    byte[] key = box.keyIn(epoch);
    Letter letter = box.open(key).orElse(null);
    if (letter == null) {
      return Disclosure.NOTHING;
    }
    if (box.hasOwnKey()) {
      return new Disclosure(Disclosure.Kind.MESSAGE_KEY, key);
    }
    return closed
        ? new Disclosure(Disclosure.Kind.EPOCH_KEY, key.clone())
        : new Disclosure(Disclosure.Kind.PLAINTEXT, plaintextOf(letter));
  }

  /** Readable without a key, so that a device always recognises its own sends on the chain. */
  public static @Nullable SendId sendId(Entry entry) {
    return entry.header().kind() == Kind.MESSAGE && entry.bodyBytes() >= SendId.BYTES
        ? SendId.startOf(entry.body())
        : null;
  }

  /** A body that is there, and all that binds it to its entry. */
  private record Box(SendId id, Header header, byte[] body) {
    static @Nullable Box of(Entry entry) {
      SendId id = sendId(entry);
      return id == null ? null : new Box(id, entry.header(), entry.body());
    }

    boolean hasOwnKey() {
      return body.length >= CIPHERTEXT_AT
          && Arrays.equals(body, SendId.BYTES, NONCE_AT, MARKER, 0, MARKER.length);
    }

    byte[] keyIn(EpochKey epoch) {
      return hasOwnKey() ? derive(epoch, header.device(), nonce()) : epoch.secret();
    }

    Optional<Letter> open(byte[] key) {
      return decrypt(key).flatMap(plain -> parse(id, plain));
    }

    private Optional<byte[]> decrypt(byte[] key) {
      byte[] context = context(header.conversation(), header.device(), id);
      if (!hasOwnKey()) {
        return Aead.open(key, context, body, SendId.BYTES);
      }
      Hash commitment = Hash.of(Arrays.copyOfRange(body, COMMITMENT_AT, CIPHERTEXT_AT));
      return commitment.equals(Purpose.MESSAGE_KEY.hash(key))
          ? Primitives.chaChaPolyDecrypt(key, nonce(), context, body, CIPHERTEXT_AT)
          : Optional.empty();
    }

    private byte[] nonce() {
      return Arrays.copyOfRange(body, NONCE_AT, COMMITMENT_AT);
    }
  }

  private static byte[] context(ConversationId conversation, Hash device, SendId id) {
    Encoder out = new Encoder(MESSAGE.length + ConversationId.BYTES + Hash.BYTES + SendId.BYTES);
    return id.write(conversation.write(out.raw(MESSAGE)).hash(device)).toBytes();
  }

  /** The device counts, so that nobody can send a message that has another's key. */
  private static byte[] derive(EpochKey epoch, Hash device, byte[] nonce) {
    Encoder out = new Encoder(MARKER.length + Hash.BYTES + nonce.length);
    return Primitives.hmacSha256(epoch.secret(), out.raw(MARKER).hash(device).raw(nonce).toBytes());
  }

  private static byte[] plaintextOf(Letter letter) {
    Encoder plain = new Encoder(64 + letter.payload().bytes().length).u8(PLAINTEXT_VERSION);
    return letter.write(plain).toBytes();
  }

  private static Optional<Letter> parse(SendId id, byte[] plain) {
    // A member's nonsense is unreadable, and nothing worse.
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(plain, "plaintext", in -> read(id, in))));
  }

  private static Letter read(SendId id, Decoder in) {
    if (in.u8() != PLAINTEXT_VERSION) {
      throw in.malformed("has an unknown version");
    }
    return Letter.read(id, in);
  }
}
