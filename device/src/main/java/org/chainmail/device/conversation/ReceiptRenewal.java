package org.chainmail.device.conversation;

import org.chainmail.client.store.View;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Receipt;

/** Has the relay sign again for quiet conversations whose receipts are from a revoked key. */
public record ReceiptRenewal(
    ActiveConversations conversations, Revocations revocations, Steps steps) implements Sweep.Job {
  /** With 150,000 devices, that is under 40,000 reads a second. */
  private static final long MOST_PAUSE_MILLIS = 8000;

  @Override
  public long version() {
    return revocations.size();
  }

  @Override
  public void visit(ConversationId id, Runnable then) {
    View view = conversations.view(id);
    Receipt receipt = view == null ? null : view.receipt();
    if (receipt == null || !revocations.isRevoked(receipt.node().id())) {
      then.run();
    } else {
      steps
          .task(() -> renew(conversations.get(id), then))
          .in(steps.chance().nextLong(MOST_PAUSE_MILLIS));
    }
  }

  private static void renew(ActiveConversation conversation, Runnable then) {
    long ticket = conversation.gap.refresh();
    conversation.waiters.until(
        () -> {
          boolean over =
              conversation.gap.isAnswered(ticket)
                  || conversation.state.view().standing().isForked();
          if (over) {
            then.run();
          }
          return over;
        });
  }
}
