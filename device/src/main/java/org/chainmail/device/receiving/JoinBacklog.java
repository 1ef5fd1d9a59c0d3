package org.chainmail.device.receiving;

import org.chainmail.client.DeviceListener;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.history.Backfill;
import org.chainmail.device.history.Foreground;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Access;

/**
 * What listeners are still owed after a join: the entries from the user's admission to the
 * checkpoint, which the join skipped, and then those that readers were shown meanwhile.
 */
public final class JoinBacklog {
  private enum Stage {
    FIRST_SCREEN,
    FETCHING,
    AT_HAND
  }

  private final ConversationState state;
  private final Task task;
  private final Waiters waiters;
  private final Backfill backfill;
  private final Foreground foreground;
  private final long checkpoint;
  private final long untold;
  private final long first;
  private long next;
  private Stage stage = Stage.FIRST_SCREEN;

  public JoinBacklog(
      ConversationState state,
      Task task,
      Waiters waiters,
      Backfill backfill,
      Foreground foreground,
      long untold,
      long checkpoint) {
    this.state = state;
    this.task = task;
    this.waiters = waiters;
    this.backfill = backfill;
    this.foreground = foreground;
    this.checkpoint = checkpoint;
    this.untold = untold;
    Access.Member member = state.view().access().members().get(state.user());
    // The state no longer says when a former member was admitted.
    long admission = member == null ? 0 : Math.min(member.admittedAt(), checkpoint + 1);
    first = Math.max(admission, untold);
    // A shared PC would fetch them again at every sign-in.
    long lookBack = state.self().signIn().isPresent() ? 0 : DeviceListener.LOOK_BACK;
    next = Math.max(first, checkpoint + 1 - lookBack);
  }

  /** The first index that listeners have not been told of. */
  long next() {
    return next;
  }

  /** The same, but counting any gap that they have yet to be told of. */
  long firstOwed() {
    return stage == Stage.AT_HAND ? next : untold;
  }

  void onToldThrough(long index) {
    next = index + 1;
  }

  boolean hasBegun() {
    return stage != Stage.FIRST_SCREEN;
  }

  /** If not, they are being fetched, or will be once the newest entries can be read. */
  boolean areAtHand(boolean awaitsFirstKey) {
    boolean isReadable = state.view().shown() > checkpoint && !awaitsFirstKey;
    if (stage == Stage.FIRST_SCREEN && (isReadable || next > checkpoint)) {
      stage = Stage.FETCHING;
      waiters.until(this::fetch);
    }
    return stage == Stage.AT_HAND;
  }

  private boolean fetch() {
    long oldest = state.view().origin().oldest();
    if (next < oldest && !state.listeners().isEmpty()) {
      if (foreground.isTaken()) {
        return false;
      }
      backfill.want(next);
      if (!backfill.isRefused()) {
        return false;
      }
    }
    next = Math.max(next, oldest);
    long lastSkipped = next - 1;
    if (lastSkipped >= first) {
      state.listeners().tell(listener -> listener.onGap(state.id(), first, lastSkipped));
    }
    stage = Stage.AT_HAND;
    task.soon();
    return true;
  }
}
