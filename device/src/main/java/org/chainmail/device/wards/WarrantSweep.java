package org.chainmail.device.wards;

import org.chainmail.device.chain.ConversationState;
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

  private static final long LIST_AWAITED_MILLIS = 5000;

  @Override
  public long version() {
    long policy = warrants.decrees().policy().map(RecordsPolicy::serial).orElse(0L);
    return (policy << 32)
        + warrants.revocations().departureCount()
        + warrants.revocations().confirmations().size()
        + warrants.decrees().noticesVersion(); // A closed shard takes no change before its notice.
  }

  @Override
  public void visit(ConversationId id, Runnable then) {
    whenListIsCurrent(
        () -> {
          ConversationState state = conversations.get(id).state;
          if (warrants.areDue(state) || warrants.needSuccessor(state)) {
            steps.task(() -> inspect(id, then)).in(steps.chance().nextLong(MOST_PAUSE_MILLIS));
          } else {
            conversations.get(id).safekeeping.heedPolicy();
            warrants.tellIfKeeperIsShutOut(state);
            then.run();
          }
        });
  }

  private void inspect(ConversationId id, Runnable then) {
    whenListIsCurrent(
        () -> {
          conversations.get(id).inspect();
          then.run();
        });
  }

  /**
   * A new policy revokes the last, and nothing seems due until that revocation has been fetched.
   */
  private void whenListIsCurrent(Runnable work) {
    if (warrants.revocations().isCurrent(warrants.clock().nowMillis())) {
      work.run();
    } else {
      steps.task(() -> whenListIsCurrent(work)).in(LIST_AWAITED_MILLIS);
    }
  }
}
