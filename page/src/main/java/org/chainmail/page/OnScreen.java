package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.protocol.ConversationId;

/**
 * Keeps the confirmations of the conversations on screen fresh, which costs the witness requests. A
 * page renews its claim every few seconds, so one that has gone need not say so.
 */
final class OnScreen {
  private static final Duration LEASE = Duration.ofSeconds(20);

  private final Session session;
  private final Map<ConversationId, Long> renewedAtMillis = new HashMap<>();
  private boolean closed;

  OnScreen(Session session) {
    this.session = session;
  }

  void renew(ConversationId id) {
    if (!closed && renewedAtMillis.put(id, session.host().nowMillis()) == null) {
      session.device().heads().watch(id);
      session.after(LEASE, () -> review(id));
    }
  }

  boolean has(ConversationId id) {
    return renewedAtMillis.containsKey(id);
  }

  void close() {
    closed = true;
    if (!session.hasEnded()) {
      renewedAtMillis.keySet().forEach(session.device().heads()::unwatch);
    }
    renewedAtMillis.clear();
  }

  private void review(ConversationId id) {
    Long renewed = renewedAtMillis.get(id);
    if (renewed == null) {
      return;
    }
    Duration left = LEASE.minusMillis(session.host().nowMillis() - renewed);
    if (left.toMillis() > 0) {
      session.after(left, () -> review(id));
    } else {
      renewedAtMillis.remove(id);
      session.device().heads().unwatch(id);
    }
  }
}
