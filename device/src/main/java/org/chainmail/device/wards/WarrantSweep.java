package org.chainmail.device.wards;

import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.RecordsPolicy;

/** Drops leavers and seats the records keeper in conversations that nobody opens. */
public record WarrantSweep(Warrants warrants, ActiveConversations conversations, Steps steps)
    implements Sweep.Job {
  /** With 150,000 devices, that is about 5,000 changes a second at most. */
  private static final long MOST_PAUSE_MILLIS = 60_000;

  @Override
  public long version() {
    long policy = warrants.decrees().policy().map(RecordsPolicy::serial).orElse(0L);
    return (policy << 32) + warrants.revocations().departureCount();
  }

  @Override
  public void visit(ConversationId id, Runnable then) {
    if (!warrants.areDue(conversations.get(id).state)) {
      then.run();
      return;
    }
    steps
        .task(
            () -> {
              conversations.get(id).inspect();
              then.run();
            })
        .in(steps.chance().nextLong(MOST_PAUSE_MILLIS));
  }
}
