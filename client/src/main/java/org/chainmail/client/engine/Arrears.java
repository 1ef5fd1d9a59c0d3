package org.chainmail.client.engine;

import org.chainmail.client.DeviceListener;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Access;

/**
 * What listeners are still owed after a join: the entries from the user's admission to the
 * checkpoint, which the join skipped, and then those that readers were shown meanwhile.
 */
final class Arrears {
  private enum Stage {
    FIRST_SCREEN,
    FETCHING,
    AT_HAND
  }

  private final Room room;
  private final long checkpoint;
  private final long admission;
  private long next;
  private Stage stage = Stage.FIRST_SCREEN;

  Arrears(Room room, long checkpoint) {
    this.room = room;
    this.checkpoint = checkpoint;
    Access.Member member = room.view().access().members().get(room.engine.user());
    // The state no longer says when a former member was admitted.
    admission = member == null ? 0 : Math.min(member.admittedAt(), checkpoint + 1);
    next = Math.max(admission, checkpoint + 1 - DeviceListener.LOOK_BACK);
  }

  /** The first index that listeners have not been told of. */
  long next() {
    return next;
  }

  void onToldThrough(long index) {
    next = index + 1;
  }

  /** If not, they are being fetched, or will be once the newest entries can be read. */
  boolean areAtHand() {
    View view = room.view();
    if (stage == Stage.FIRST_SCREEN && (view.shown() > checkpoint || next > checkpoint)) {
      stage = Stage.FETCHING;
      room.until(this::fetch);
    }
    return stage == Stage.AT_HAND;
  }

  private boolean fetch() {
    long oldest = room.view().origin().oldest();
    if (next < oldest && !room.engine.listeners.isEmpty()) {
      if (room.engine.foreground.isTaken()) {
        return false;
      }
      room.backfill().want(next);
      if (!room.backfill().isStuck() || !room.engine.uplink.isOnline()) {
        return false;
      }
    }
    next = Math.max(next, oldest);
    long lastSkipped = next - 1;
    if (lastSkipped >= admission) {
      room.engine.listeners.tell(listener -> listener.onGap(room.id, admission, lastSkipped));
    }
    stage = Stage.AT_HAND;
    room.touch();
    return true;
  }
}
