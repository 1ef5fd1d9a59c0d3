package org.chainmail.device.history;

import java.util.HashSet;
import java.util.Set;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;

/**
 * Gives the link to a conversation that somebody is opening for the first time. A new device would
 * otherwise share it with the history of all its user's other conversations.
 */
public final class Foreground {
  /** So that a conversation that does not arrive holds up the others only briefly. */
  private static final long LONGEST_MILLIS = 3000;

  private final Requests requests;
  private final Runnable onFree;
  private final Task limit;
  private final Set<ConversationId> opening = new HashSet<>(0);

  public Foreground(Steps steps, Requests requests, Runnable onFree) {
    this.requests = requests;
    this.onFree = onFree;
    this.limit = steps.task(this::free);
  }

  public boolean isTaken() {
    return !opening.isEmpty();
  }

  public void enter(ConversationId id) {
    opening.add(id);
    requests.hold(true);
    limit.in(LONGEST_MILLIS);
  }

  public void leave(ConversationId id) {
    if (opening.remove(id) && opening.isEmpty()) {
      free();
    }
  }

  private void free() {
    opening.clear();
    limit.cancel();
    requests.hold(false);
    onFree.run();
  }
}
