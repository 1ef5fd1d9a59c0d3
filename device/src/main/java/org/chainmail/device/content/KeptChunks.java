package org.chainmail.device.content;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * The chunks that the device has sent or lately fetched, as the relay stores them, so that it can
 * hand back those that a restore loses. They lie on shelves, each a ring of notes.
 */
public record KeptChunks(DeviceStore store) {
  /** A backup that is restored must be newer than this. */
  public static final Duration SENT_ARE_KEPT = Duration.ofDays(35);

  private static final String SHELVES_NOTE = "chunks/shelves";
  private static final String SENT = "chunks/SENT";
  private static final int SENT_SLOTS = 256;

  /** Apart, so that reading old files does not push out the only copy of a new one. */
  private static final String FETCHED = "chunks/FETCHED";

  private static final int FETCHED_SLOTS = 128;

  /**
   * One chunk.
   *
   * @param earliest its message has this index or a later one
   */
  public record Kept(ConversationId conversation, Hash digest, long earliest, String note) {}

  /** Of sent chunks. */
  private record Shelf(String note, long lastUsedMillis) {}

  void onSent(ConversationId id, Hash digest, byte[] data, long nowMillis) {
    if (isOn(shelves().getLast().note, id, digest)) {
      return;
    }
    View view = store.view(id);
    long earliest = view == null ? 0 : view.head().index() + 1;
    keep(shelfWithRoom(nowMillis), SENT_SLOTS, new Kept(id, digest, earliest, ""), data);
  }

  void onFetched(ConversationId id, Hash digest, byte[] data) {
    if (!isOn(FETCHED, id, digest) && !isOn(shelves().getLast().note, id, digest)) {
      keep(FETCHED, FETCHED_SLOTS, new Kept(id, digest, erasedBefore(id), ""), data);
    }
  }

  /** Leaves out whatever an order to erase may have covered. */
  public List<Kept> of(ConversationId id) {
    long erasedBefore = erasedBefore(id);
    return all()
        .filter(kept -> kept.conversation.equals(id) && kept.earliest >= erasedBefore)
        .toList();
  }

  /** Those that {@link #of} leaves out. Only a message that still stands can clear them. */
  public List<Kept> perhapsErased(ConversationId id) {
    long erasedBefore = erasedBefore(id);
    return all()
        .filter(kept -> kept.conversation.equals(id) && kept.earliest < erasedBefore)
        .toList();
  }

  /** Empty if a later chunk has taken its slot. */
  public Optional<byte[]> data(Kept kept) {
    return Optional.ofNullable(store.note(kept.note))
        .filter(data -> Hash.digest(data).equals(kept.digest));
  }

  Optional<byte[]> data(Hash digest) {
    return all().filter(kept -> kept.digest.equals(digest)).findAny().flatMap(this::data);
  }

  /**
   * A store in memory would outgrow it, so has one shelf, on which the newest push out the rest.
   */
  private String shelfWithRoom(long nowMillis) {
    List<Shelf> shelves = new ArrayList<>(shelves());
    String note = shelves.getLast().note;
    if (on(note).size() < SENT_SLOTS || !store.isDurable()) {
      shelves.removeLast();
    } else {
      shelves.set(shelves.size() - 1, new Shelf(note, nowMillis));
      // The newest full shelf stays, however old it is.
      while (shelves.size() > 1
          && nowMillis - shelves.getFirst().lastUsedMillis > SENT_ARE_KEPT.toMillis()) {
        empty(shelves.removeFirst().note);
      }
      List<String> taken = Lists.transform(shelves, Shelf::note);
      note = SENT;
      for (int number = 1; taken.contains(note); number++) {
        note = SENT + "-" + number;
      }
    }
    shelves.add(new Shelf(note, nowMillis));
    store.putNote(
        SHELVES_NOTE,
        new Encoder()
            .list(shelves, (it, out) -> out.name(it.note).u64(it.lastUsedMillis))
            .toBytes());
    return note;
  }

  /** Oldest first. Earlier releases had one, and did not note when it was used. */
  private List<Shelf> shelves() {
    return store
        .note(SHELVES_NOTE, in -> in.list(d -> new Shelf(d.name(), d.u64())))
        .orElse(List.of(new Shelf(SENT, 0)));
  }

  private void empty(String shelf) {
    on(shelf).forEach(kept -> store.putNote(kept.note, new byte[0]));
    list(shelf, List.of());
  }

  private void keep(String shelf, int slots, Kept chunk, byte[] data) {
    List<Kept> oldestFirst = new ArrayList<>(on(shelf));
    String note =
        oldestFirst.size() < slots
            ? shelf + "/" + oldestFirst.size()
            : oldestFirst.removeFirst().note;
    oldestFirst.add(new Kept(chunk.conversation, chunk.digest, chunk.earliest, note));
    store.putNote(note, data.clone());
    list(shelf, oldestFirst);
  }

  private void list(String shelf, List<Kept> oldestFirst) {
    store.putNote(
        shelf,
        new Encoder()
            .list(
                oldestFirst,
                (it, out) ->
                    it.conversation.write(out).hash(it.digest).u64(it.earliest).name(it.note))
            .toBytes());
  }

  private boolean isOn(String shelf, ConversationId id, Hash digest) {
    return on(shelf).stream()
        .anyMatch(it -> it.conversation.equals(id) && it.digest.equals(digest));
  }

  private long erasedBefore(ConversationId id) {
    View view = store.view(id);
    return view == null
        ? 0
        : Math.max(view.access().erasedBefore(), LateErasures.before(id, store));
  }

  private Stream<Kept> all() {
    return Stream.concat(shelves().reversed().stream().map(Shelf::note), Stream.of(FETCHED))
        .flatMap(shelf -> on(shelf).stream());
  }

  private List<Kept> on(String shelf) {
    return store
        .note(
            shelf,
            in -> in.list(d -> new Kept(ConversationId.read(d), d.hash(), d.u64(), d.name())))
        .orElse(List.of());
  }
}
