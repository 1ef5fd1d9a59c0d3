package org.chainmail.device.receiving;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.ConversationState.Stretch;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;

/** The messages that someone was given without their text, and is owed again with it. */
public final class LockedMessages {
  private static final String NOTE = "locked/";

  /** Every message in it that is under its epoch is locked. */
  private record Span(long first, long last) {}

  private final ConversationState state;
  private final Map<Hash, Span> byEpoch = new TreeMap<>();
  private boolean unsaved;

  public LockedMessages(ConversationState state) {
    this.state = state;
  }

  /** As they were last saved. Each process of a shared store then tells its own listeners. */
  static LockedMessages ofListeners(ConversationState state) {
    LockedMessages locked = new LockedMessages(state);
    state
        .store()
        .note(NOTE + state.id(), in -> in.map(Decoder::hash, d -> new Span(d.u64(), d.u64())))
        .ifPresent(locked.byEpoch::putAll);
    return locked;
  }

  static boolean isLocked(Entry entry, Keyring keyring) {
    return entry.header().kind() == Kind.MESSAGE
        && !entry.isErased()
        && !keyring.has(entry.header().epoch());
  }

  /** For each entry that is given out. */
  public void addIfLocked(StoredEntry stored) {
    if (isLocked(stored.entry(), state.view().keyring())) {
      add(stored.entry().header().epoch(), stored.index());
    }
  }

  private void add(Hash epoch, long index) {
    byEpoch.merge(
        epoch,
        new Span(index, index),
        (known, _) -> new Span(Math.min(known.first, index), Math.max(known.last, index)));
    unsaved = true;
  }

  /**
   * Gives up, in order, those among the next {@code limit} entries whose keys have come. False if
   * there are more.
   */
  public boolean release(int limit, Consumer<StoredEntry> readable) {
    Map<Hash, Span> opened = new HashMap<>(byEpoch);
    opened.keySet().removeIf(epoch -> !state.view().keyring().has(epoch));
    if (opened.isEmpty()) {
      return true;
    }
    long from = opened.values().stream().mapToLong(Span::first).min().orElseThrow();
    long last = opened.values().stream().mapToLong(Span::last).max().orElseThrow();
    Stretch stretch = state.stretch(from, Math.min(last, from + limit - 1));
    long through = stretch.through();
    for (StoredEntry stored : stretch.entries()) {
      Header header = stored.entry().header();
      Span span = header.kind() == Kind.MESSAGE ? opened.get(header.epoch()) : null;
      if (span != null && span.first <= stored.index() && stored.index() <= span.last) {
        readable.accept(stored);
      }
    }
    opened.forEach(
        (epoch, span) ->
            byEpoch.compute(
                epoch,
                (_, _) ->
                    span.last <= through
                        ? null
                        : new Span(Math.max(span.first, through + 1), span.last)));
    unsaved = true;
    return through == last;
  }

  void save() {
    if (unsaved) {
      unsaved = false;
      Encoder out = new Encoder();
      out.list(
          byEpoch.entrySet(),
          (each, o) -> o.hash(each.getKey()).u64(each.getValue().first).u64(each.getValue().last));
      state.store().putNote(NOTE + state.id(), out.toBytes());
    }
  }
}
