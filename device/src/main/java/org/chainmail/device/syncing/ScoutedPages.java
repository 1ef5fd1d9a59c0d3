package org.chainmail.device.syncing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.receiving.Intake;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.wire.relay.Delivery;

/** The pages that an {@link ErasureScout} has no memory for, as notes in the store. */
public record ScoutedPages(ConversationId id, DeviceStore store) {
  private static final byte[] GONE = new byte[0];

  int count() {
    return store.note(countNote(), Decoder::u32).orElse(0);
  }

  void add(Intake.EarlyPush page) {
    int count = count();
    Encoder out = new Encoder().blob(page.node().getBytes(UTF_8));
    store.putNote(noteOf(count), out.blob(page.delivery().toByteArray()).toBytes());
    setCount(count + 1);
  }

  /** Empty if another process on this store has cleared it. It is then fetched again. */
  Optional<Intake.EarlyPush> get(int number) {
    return Optional.ofNullable(store.note(noteOf(number)))
        .filter(bytes -> bytes.length > 0)
        .map(bytes -> Decoder.whole(bytes, "a stored page", ScoutedPages::read));
  }

  /** Also for each order to erase, so that none outlasts one after a crash. */
  public void clear() {
    int count = count();
    for (int number = 0; number < count; number++) {
      store.putNote(noteOf(number), GONE);
    }
    if (count > 0) {
      setCount(0);
    }
  }

  private static Intake.EarlyPush read(Decoder in) {
    String node = new String(in.blob(), UTF_8);
    try {
      return new Intake.EarlyPush(Delivery.parseFrom(in.blob()), node);
    } catch (InvalidProtocolBufferException e) {
      throw in.malformed("is no delivery");
    }
  }

  private void setCount(int count) {
    store.putNote(countNote(), new Encoder().u32(count).toBytes());
  }

  private String countNote() {
    return "scouted/" + id;
  }

  private String noteOf(int number) {
    return countNote() + "/" + number;
  }
}
