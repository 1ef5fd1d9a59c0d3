package org.chainmail.authority.push;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.PushSubscription;

/**
 * Where each device can be woken. The directory says, unless a device subscribed before it did or
 * has changed too often. Such a one has a note of up to four lines: the endpoint, the key and the
 * secret in hexadecimal, and a word if every message wakes it. Thread-safe.
 */
final class Subscriptions {
  private static final HexFormat HEX = HexFormat.of();

  private final Function<Hash, Optional<PushSubscription>> listed;
  private final Notes unlisted;

  /** The last of each device that its push service ended, since a browser may not hear of that. */
  private final Notes ended;

  Subscriptions(Function<Hash, Optional<PushSubscription>> listed, Notebook notebook)
      throws IOException {
    this.listed = listed;
    unlisted = notebook.notes("push");
    ended = notebook.notes("ended");
  }

  Optional<PushSubscription> of(Hash device) {
    return listed
        .apply(device)
        .or(() -> Optional.ofNullable(unlisted.all().get(device)).map(Subscriptions::decode))
        .filter(it -> !it.getEndpoint().isEmpty() && !hasEnded(device, it));
  }

  boolean hasEnded(Hash device, PushSubscription subscription) {
    ByteString last = ended.all().get(device);
    return last != null && last.equals(digestOf(subscription));
  }

  /** Once the directory has had its chance to keep it. */
  void put(Hash device, PushSubscription subscription) throws IOException {
    ByteString held = unlisted.all().get(device);
    if (listed.apply(device).isEmpty()) {
      ByteString note =
          encode(subscription)
              .concat(ByteString.copyFromUtf8(subscription.getEveryMessage() ? "\nevery" : ""));
      if (!note.equals(held)) {
        unlisted.put(device, note);
      }
    } else if (held != null) {
      unlisted.remove(device);
    }
  }

  void markEnded(Hash device, PushSubscription subscription) throws IOException {
    ended.put(device, digestOf(subscription));
  }

  private static ByteString digestOf(PushSubscription subscription) {
    return Protos.bytes(Hash.digest(encode(subscription).toByteArray()));
  }

  private static ByteString encode(PushSubscription subscription) {
    return ByteString.copyFromUtf8(
        String.join(
            "\n",
            subscription.getEndpoint(),
            HEX.formatHex(subscription.getP256Dh().toByteArray()),
            HEX.formatHex(subscription.getAuth().toByteArray())));
  }

  private static PushSubscription decode(ByteString note) {
    List<String> lines = Splitter.on('\n').splitToList(note.toStringUtf8() + "\n\n\n");
    return PushSubscription.newBuilder()
        .setEndpoint(lines.get(0))
        .setP256Dh(ByteString.fromHex(lines.get(1)))
        .setAuth(ByteString.fromHex(lines.get(2)))
        .setEveryMessage(!lines.get(3).isEmpty())
        .build();
  }
}
