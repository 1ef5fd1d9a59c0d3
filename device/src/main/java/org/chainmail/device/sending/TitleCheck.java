package org.chainmail.device.sending;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Encoder;

/**
 * The title that a send was addressed to, if its device could not catch up at the time. Another
 * conversation may have taken that title, as when a bed gets a new patient. It is kept under the
 * send's id, so it follows the send into a successor.
 */
record TitleCheck(ConversationState state, Gap gap, Task task, SendOutcomes outcomes) {
  private static final String TITLE = "addressed-to/";

  /** No send that expires later has a title, which spares nearly every send a look-up. */
  private static final String LAST_EXPIRY = "addressed-until";

  /** For a send that was queued in this step. */
  void require(SendId id, String title) {
    Outgoing send = state.store().outgoing(id);
    if (send != null && send.isPending() && !(knowsTitle() && hasTitle(title))) {
      note(send, title, state.store());
    }
  }

  /** Stops those that were addressed to another title. True if it did, or cannot tell yet. */
  boolean holdsUp(List<Outgoing> sends) {
    boolean stopped = false;
    for (Outgoing send : sends) {
      String title = dueFor(send, state.store()).orElse(null);
      if (title != null && !knowsTitle()) {
        task.in(Outbox.OTHER_PARTS_MILLIS);
        return true;
      }
      if (title != null && !hasTitle(title)) {
        stopped |= outcomes.stop(send, Refusal.RENAMED);
      }
    }
    if (stopped) {
      task.soon();
    }
    return stopped;
  }

  private boolean knowsTitle() {
    return gap.isCurrent() && !gap.isClosed() && !state.isRestored() && !Titles.isLocked(state);
  }

  private boolean hasTitle(String title) {
    return state.view().title().equals(title);
  }

  private static void note(Outgoing send, String title, DeviceStore store) {
    store.putNote(noteOf(send), new Encoder().blob(title.getBytes(UTF_8)).toBytes());
    if (send.expiresAtMillis() > lastExpiry(store)) {
      store.putNote(LAST_EXPIRY, new Encoder().u64(send.expiresAtMillis()).toBytes());
    }
  }

  /** Empty too once it has left the device, or has stopped. */
  private static Optional<String> dueFor(Outgoing send, DeviceStore store) {
    return send.exposed() || send.stopReason() != null || send.expiresAtMillis() > lastExpiry(store)
        ? Optional.empty()
        : store.note(noteOf(send), in -> new String(in.blob(), UTF_8));
  }

  /** A remark that is made again has the same id, but is addressed afresh. */
  private static String noteOf(Outgoing send) {
    return TITLE + send.id() + "/" + send.expiresAtMillis();
  }

  private static long lastExpiry(DeviceStore store) {
    return store.note(LAST_EXPIRY, in -> in.u64()).orElse(Long.MIN_VALUE);
  }
}
