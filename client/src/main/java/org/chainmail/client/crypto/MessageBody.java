package org.chainmail.client.crypto;

import com.google.common.primitives.Bytes;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.jspecify.annotations.Nullable;

/** A message entry's body, in the layout of docs/encryption.md. */
public final class MessageBody {
  private static final byte[] MESSAGE = Sealing.tag("message");

  private MessageBody() {}

  /** The body of a message entry by a device. */
  public static byte[] seal(
      EpochKey key,
      ConversationId conversation,
      Hash device,
      Letter letter,
      RandomGenerator random) {
    Encoder plain = new Encoder(64 + letter.payload().bytes().length).version();
    letter.write(plain);
    byte[] context = messageContext(conversation, device, letter.id());
    byte[] box = Aead.seal(key.secret(), context, plain.toBytes(), random);
    return Bytes.concat(letter.id().bytes(), box);
  }

  /** Empty if the entry's sender did not seal a letter under this key. */
  public static Optional<Letter> open(EpochKey key, Entry entry) {
    SendId id = sendId(entry);
    if (id == null) {
      return Optional.empty();
    }
    byte[] context = messageContext(entry.header().conversation(), entry.header().device(), id);
    return Sealing.parse(
        Aead.open(key.secret(), context, entry.body(), SendId.BYTES), in -> Letter.read(id, in));
  }

  /** Readable without a key, so that a device always recognises its own sends on the chain. */
  public static @Nullable SendId sendId(Entry entry) {
    return entry.header().kind() == Kind.MESSAGE && entry.bodyBytes() >= SendId.BYTES
        ? SendId.startOf(entry.body())
        : null;
  }

  private static byte[] messageContext(ConversationId conversation, Hash device, SendId id) {
    Encoder out = new Encoder(MESSAGE.length + ConversationId.BYTES + Hash.BYTES + SendId.BYTES);
    return id.write(conversation.write(out.raw(MESSAGE)).hash(device)).toBytes();
  }
}
