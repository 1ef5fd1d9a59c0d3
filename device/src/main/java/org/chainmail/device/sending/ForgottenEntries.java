package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Spans;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Encoder;

/**
 * This device's entries in a restore's successor that its outbox there did not account for. If its
 * disk was rolled back, they carry sends that seem still to wait in an earlier part.
 *
 * @param whole false if the device joined at a checkpoint, and has entries before that
 */
record ForgottenEntries(List<StoredEntry> stored, boolean whole) {
  private static final String NOTE = "forgotten/";
  private static final int MOST_SPANS = 256;
  private static final int PAGE_ENTRIES = 1024;

  static void add(ConversationState state, long index) {
    if (state.view().access().charter().restored().isPresent()) {
      keep(state, indexes(state).plus(Spans.of(index, index)).joinedTo(MOST_SPANS));
    }
  }

  /** Once the sends that they could concern have moved. */
  static void clear(ConversationState state) {
    if (!indexes(state).isEmpty()) {
      keep(state, Spans.NONE);
    }
  }

  static ForgottenEntries in(ConversationState state) {
    View view = state.view();
    long oldest = view.origin().oldest();
    long written = view.chain().lastSeq(state.device());
    boolean whole =
        oldest == 0
            || written == 0
            || own(state, Spans.of(oldest, view.head().index())).size() >= written;
    return new ForgottenEntries(own(state, indexes(state).minus(Spans.of(0, oldest - 1))), whole);
  }

  static List<StoredEntry> own(ConversationState state, Spans indexes) {
    List<StoredEntry> own = new ArrayList<>();
    for (Spans.Span span : indexes.list()) {
      for (long from = span.from(); from <= span.through(); from += PAGE_ENTRIES) {
        state.entries(from, Math.min(span.through(), from + PAGE_ENTRIES - 1)).stream()
            .filter(it -> it.entry().header().device().equals(state.device()))
            .forEach(own::add);
      }
    }
    return own;
  }

  private static Spans indexes(ConversationState state) {
    return state.store().note(NOTE + state.id(), Spans::read).orElse(Spans.NONE);
  }

  private static void keep(ConversationState state, Spans indexes) {
    state.store().putNote(NOTE + state.id(), indexes.write(new Encoder()).toBytes());
  }
}
