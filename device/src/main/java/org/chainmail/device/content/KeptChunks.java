package org.chainmail.device.content;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * The chunks that the device has lately sent or fetched, as the relay stores them, so that it can
 * hand back those that a restore loses. Each shelf is a ring of notes.
 */
public record KeptChunks(DeviceStore store) {
  /** Two, so that reading old files does not push out the only copy of a new one. */
  private enum Shelf {
    SENT(256),
    FETCHED(128);

    final int slots;

    Shelf(int slots) {
      this.slots = slots;
    }

    String note() {
      return "chunks/" + name();
    }
  }

  /**
   * One chunk.
   *
   * @param earliest its message has this index or a later one
   */
  public record Kept(ConversationId conversation, Hash digest, long earliest, String note) {}

  void onSent(ConversationId id, Hash digest, byte[] data) {
    View view = store.view(id);
    keep(Shelf.SENT, id, digest, view == null ? 0 : view.head().index() + 1, data);
  }

  void onFetched(ConversationId id, Hash digest, byte[] data) {
    keep(Shelf.FETCHED, id, digest, erasedBefore(id), data);
  }

  /** Leaves out whatever an order to erase may have covered. */
  public List<Kept> of(ConversationId id) {
    return all().stream()
        .filter(kept -> kept.conversation.equals(id) && kept.earliest >= erasedBefore(id))
        .toList();
  }

  /** Empty if a later chunk has taken its slot. */
  public Optional<byte[]> data(Kept kept) {
    return Optional.ofNullable(store.note(kept.note))
        .filter(data -> Hash.digest(data).equals(kept.digest));
  }

  Optional<byte[]> data(Hash digest) {
    return all().stream().filter(kept -> kept.digest.equals(digest)).findAny().flatMap(this::data);
  }

  private void keep(Shelf shelf, ConversationId id, Hash digest, long earliest, byte[] data) {
    if (all().stream()
        .anyMatch(kept -> kept.conversation.equals(id) && kept.digest.equals(digest))) {
      return;
    }
    List<Kept> oldestFirst = new ArrayList<>(on(shelf));
    String note =
        oldestFirst.size() < shelf.slots
            ? shelf.note() + "/" + oldestFirst.size()
            : oldestFirst.removeFirst().note;
    oldestFirst.add(new Kept(id, digest, earliest, note));
    store.putNote(note, data.clone());
    store.putNote(
        shelf.note(),
        new Encoder()
            .list(
                oldestFirst,
                (it, out) ->
                    it.conversation.write(out).hash(it.digest).u64(it.earliest).name(it.note))
            .toBytes());
  }

  private long erasedBefore(ConversationId id) {
    View view = store.view(id);
    return view == null
        ? 0
        : Math.max(view.access().erasedBefore(), LateErasures.before(id, store));
  }

  private List<Kept> all() {
    return Arrays.stream(Shelf.values()).flatMap(shelf -> on(shelf).stream()).toList();
  }

  private List<Kept> on(Shelf shelf) {
    byte[] note = store.note(shelf.note());
    return note == null
        ? List.of()
        : Decoder.whole(
            note,
            "list of chunks",
            in -> in.list(d -> new Kept(ConversationId.read(d), d.hash(), d.u64(), d.name())));
  }
}
