package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/** The changes of title that wait in the outbox. A note lists them, since an outbox can be long. */
public record ComingTitles(DeviceStore store) {
  private static final String NOTE = "coming-titles";

  public void add(SendId retitle) {
    List<SendId> all = new ArrayList<>(listed());
    all.add(retitle);
    keep(all);
  }

  /** The title that a ward will have once they have landed. Empty if none waits there. */
  public Optional<String> in(List<ConversationId> parts) {
    Optional<String> last = Optional.empty();
    List<SendId> listed = listed();
    List<SendId> pending = new ArrayList<>();
    for (SendId id : listed) {
      Outgoing send = store.outgoing(id);
      if (send != null && send.isPending() && send.stopReason() == null) {
        pending.add(id);
        if (parts.contains(send.conversation())
            && send.intent() instanceof Outgoing.Retitle(String title)) {
          last = Optional.of(title);
        }
      }
    }
    if (pending.size() < listed.size()) {
      keep(pending);
    }
    return last;
  }

  private List<SendId> listed() {
    return store
        .note(NOTE, in -> in.list(id -> SendId.startOf(id.raw(SendId.BYTES))))
        .orElse(List.of());
  }

  private void keep(List<SendId> all) {
    store.putNote(NOTE, new Encoder().list(all, SendId::write).toBytes());
  }
}
