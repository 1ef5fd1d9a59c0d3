package org.chainmail.device.sending;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.chainmail.client.content.Condition;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;

/** Release 0.5.0 kept the title that a send was addressed to in a note beside it. */
public final class NotedTitles {
  private NotedTitles() {}

  public static void moveIntoSends(DeviceStore store) {
    if (store.note("addressed-until") == null) {
      return;
    }
    for (Outgoing send : store.pendingInAny(store.withPendingSends())) {
      store
          .note(
              "addressed-to/" + send.id() + "/" + send.expiresAtMillis(),
              in -> new Condition.Titled(new String(in.blob(), UTF_8)))
          .ifPresent(title -> store.put(send.requiring(List.of(title))));
    }
  }
}
