package org.chainmail.device.receiving;

import org.chainmail.client.DeviceListener;
import org.chainmail.client.store.View;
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
  private final long admission;
  private long next;
  private Stage stage = Stage.FIRST_SCREEN;

  public JoinBacklog(
      ConversationState state,
      Task task,
      Waiters waiters,
      Backfill backfill,
      Foreground foreground,
      long checkpoint) {
    this.state = state;
    this.task = task;
    this.waiters = waiters;
    this.backfill = backfill;
    this.foreground = foreground;
    this.checkpoint = checkpoint;
    Access.Member member = state.view().access().members().get(state.user());
    // The state no longer says when a former member was admitted.
    admission = member == null ? 0 : Math.min(member.admittedAt(), checkpoint + 1);
    // A shared PC would fetch them again at every sign-in.
    long lookBack = state.self().signIn().isPresent() ? 0 : DeviceListener.LOOK_BACK;
    next = Math.max(admission, checkpoint + 1 - lookBack);
  }

  /** The first index that listeners have not been told of. */
  long next() {
    return next;
  }

  void onToldThrough(long index) {
    next = index + 1;
  }

  boolean hasBegun() {
    return stage != Stage.FIRST_SCREEN;
  }

  /** If not, they are being fetched, or will be once the newest entries can be read. */
  boolean areAtHand() {
    View view = state.view();
    if (stage == Stage.FIRST_SCREEN && (view.shown() > checkpoint || next > checkpoint)) {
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
    if (lastSkipped >= admission) {
      state.listeners().tell(listener -> listener.onGap(state.id(), admission, lastSkipped));
    }
    stage = Stage.AT_HAND;
    task.soon();
    return true;
  }
}
