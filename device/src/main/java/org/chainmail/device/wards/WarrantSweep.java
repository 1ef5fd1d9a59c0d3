package org.chainmail.device.wards;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.RecordsPolicy;

/**
 * Drops leavers and seats the records keeper in conversations that nobody opens. It goes on as each
 * change lands, and rests only if that was slow.
 */
public final class WarrantSweep implements Sweep.Job {
  public static final int AT_ONCE = 8;

  private static final long LOOK_AGAIN_MILLIS = 1000;

  /** Then a conversation whose shard is down no longer holds up the others. */
  private static final long PATIENCE_MILLIS = 5000;

  private final Warrants warrants;
  private final ActiveConversations conversations;
  private final RelayConnection relay;
  private final Readiness readiness;
  private final Steps steps;
  private int heldBack;
  private int unlanded;

  public WarrantSweep(
      Warrants warrants,
      ActiveConversations conversations,
      RelayConnection relay,
      Readiness readiness,
      Steps steps) {
    this.warrants = warrants;
    this.conversations = conversations;
    this.relay = relay;
    this.readiness = readiness;
    this.steps = steps;
  }

  @Override
  public long version() {
    long policy = warrants.decrees().policy().map(RecordsPolicy::serial).orElse(0L);
    return (policy << 32)
        + warrants.revocations().departureCount()
        + warrants.revocations().confirmations().size()
        + warrants.decrees().noticesVersion(); // A closed shard takes no change before its notice.
  }

  /** Each device has an order of its own, so that members share the work. */
  @Override
  public List<ConversationId> conversationsIn(DeviceStore store) {
    heldBack = 0;
    List<ConversationId> all = new ArrayList<>(store.conversations());
    for (int i = 1; i < all.size(); i++) {
      Collections.swap(all, i, steps.chance().nextInt(i + 1));
    }
    return all;
  }

  @Override
  public boolean isUnfinished() {
    return unlanded > 0;
  }

  @Override
  public void visit(ConversationId id, Runnable then) {
    visit(id, then, /* mayHoldBack= */ true);
  }

  private void visit(ConversationId id, Runnable then, boolean mayHoldBack) {
    Runnable again = () -> visit(id, then, mayHoldBack);
    // A new policy revokes the last, and nothing seems due until that revocation has been fetched.
    if (!warrants.revocations().isCurrent(warrants.clock().nowMillis())) {
      steps.task(again).in(LOOK_AGAIN_MILLIS);
      return;
    }
    ActiveConversation conversation = conversations.get(id);
    if (!isDue(conversation.state)) {
      conversation.safekeeping.heedPolicy();
      warrants.tellIfKeeperIsShutOut(conversation.state);
      then.run();
    } else if (mayHoldBack && heldBack < AT_ONCE) {
      // Nothing is known of the relay's queues yet, so it begins with one change at a time.
      long spread = relay.spreadMillis();
      long millis = heldBack++ * spread + steps.chance().nextLong(spread);
      steps.task(() -> visit(id, then, /* mayHoldBack= */ false)).in(millis);
    } else if (!relay.isOnline() || readiness.awaitsOthersServed()) {
      steps.task(again).in(LOOK_AGAIN_MILLIS);
    } else {
      change(conversation, then);
    }
  }

  private boolean isDue(ConversationState state) {
    return warrants.areDue(state) || warrants.needSuccessor(state);
  }

  private void change(ActiveConversation conversation, Runnable then) {
    int members = conversation.state.view().access().members().size();
    SweepPace pace = new SweepPace(relay.spreadMillis(), relay.roundTripMillis(), members);
    long begunMillis = steps.nowMillis();
    Task goOn =
        steps.task(
            () -> {
              long most = pace.longestRestAfter(steps.nowMillis() - begunMillis);
              steps.task(then).in(steps.chance().nextLong(most + 1));
            });
    goOn.in(PATIENCE_MILLIS);
    unlanded++;
    conversation.inspect();
    conversation.waiters.until(
        () -> {
          if (isDue(conversation.state)) {
            return false;
          }
          unlanded--;
          if (goOn.isTimed()) {
            goOn.in(0);
          }
          return true;
        });
  }
}
