package org.chainmail.device.sending;

import java.util.List;
import org.chainmail.client.Refusal;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Limits;

/** Gives up a conversation's first entry once it is clear that it can never land. */
final class PendingFounding {
  /** A node may hear of a new shard a little later than the others. */
  private static final long NEW_SHARD_MILLIS = 3000;

  private final ConversationState state;
  private final Task task;
  private final SendOutcomes outcomes;
  private final Runnable endFlight;
  private long shardMissedAtMillis = Long.MAX_VALUE;

  PendingFounding(ConversationState state, Task task, SendOutcomes outcomes, Runnable endFlight) {
    this.state = state;
    this.task = task;
    this.outcomes = outcomes;
    this.endFlight = endFlight;
  }

  /** A node that lies can have a conversation founded in a shard that does not exist. */
  boolean isShardMissing() {
    if (!state.relay().lacksShard(state.id().shard()) || !isPending()) {
      shardMissedAtMillis = Long.MAX_VALUE;
      return false;
    }
    long nowMillis = state.steps().nowMillis();
    shardMissedAtMillis = Math.min(shardMissedAtMillis, nowMillis);
    if (nowMillis < shardMissedAtMillis + NEW_SHARD_MILLIS) {
      task.at(shardMissedAtMillis + NEW_SHARD_MILLIS);
    } else {
      giveUp(Refusal.NO_SUCH_SHARD);
    }
    return true;
  }

  /**
   * For one that the relay turns away. Two admins may continue a conversation at once, and it takes
   * the first.
   */
  boolean hasLostToRival() {
    List<Outgoing> sends = pending();
    if (sends.isEmpty()
        || !(sends.getFirst().intent() instanceof Outgoing.Change(Control.Found found))) {
      return false;
    }
    task.in(Outbox.OTHER_PARTS_MILLIS);
    boolean lost = Continuations.hasRival(state.id(), found, state.store());
    if (lost) {
      outcomes.refuse(sends.getFirst(), Refusal.CONTINUED);
      endFlight.run();
    }
    return lost;
  }

  /** For one that the relay turns away. If it was made below level 3, another takes its place. */
  boolean isOutdated() {
    boolean outdated =
        pending().stream()
            .anyMatch(
                send ->
                    send.intent() instanceof Outgoing.Change(Control.Found found)
                        && found.omitsSeniority());
    if (outdated) {
      giveUp(Refusal.RESTORED);
    }
    return outdated;
  }

  /** Its shard is closed, or has taken a rival's. */
  void abandon() {
    if (isPending()) {
      giveUp(Refusal.RESTORED);
    }
  }

  void giveUp(Refusal why) {
    endFlight.run();
    outcomes.onFoundingLost(why);
  }

  private boolean isPending() {
    return pending().stream().anyMatch(SendOutcomes::isFounding);
  }

  private List<Outgoing> pending() {
    return state.store().pending(state.id(), Limits.RUN_ENTRIES);
  }
}
