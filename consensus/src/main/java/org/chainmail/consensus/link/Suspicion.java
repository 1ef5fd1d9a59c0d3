package org.chainmail.consensus.link;

/**
 * Notices that a peer which has promised to be heard at every other beat has stopped, long before
 * its link is given up. A wrong suspicion costs an election or a takeover, so the silence allowed
 * follows those that this link has lately shown, and at most doubles with each.
 */
final class Suspicion {
  static final int BEAT_MILLIS = 20;

  private static final int FEWEST_SILENT_BEATS = 4;
  private static final int SILENCES_WINDOW_BEATS = 10_000 / BEAT_MILLIS;

  /** Brief, since an election needs both followers, and would wait for either one's bad spell. */
  private static final int OWN_PAUSES_WINDOW_BEATS = 500 / BEAT_MILLIS;

  /** A new link begins as if this node had just paused for so long. */
  private static final int UNPROVEN_BEATS = 10;

  /** The greatest value of the last one to two windows. */
  private static final class RecentMost {
    private final int windowBeats;
    private int beats;
    private int most;
    private int mostBefore;

    RecentMost(int windowBeats, int first) {
      this.windowBeats = windowBeats;
      most = first;
    }

    void note(int value) {
      most = Math.max(most, value);
    }

    void onBeat() {
      if (++beats > windowBeats) {
        beats = 0;
        mostBefore = most;
        most = 0;
      }
    }

    int get() {
      return Math.max(most, mostBefore);
    }
  }

  private final RecentMost silences = new RecentMost(SILENCES_WINDOW_BEATS, 0);
  private final RecentMost ownPauses = new RecentMost(OWN_PAUSES_WINDOW_BEATS, UNPROVEN_BEATS);
  private int silentBeats;
  private volatile boolean suspected;

  boolean isSuspected() {
    return suspected;
  }

  /** A process that has never been heard may have just started, and pause until it is warm. */
  void onFirstMeeting() {
    silences.note(UNPROVEN_BEATS);
  }

  /** Gives true as a suspicion ends. */
  boolean onHeard() {
    boolean ends = suspected;
    silences.note(silentBeats);
    silentBeats = 0;
    suspected = false;
    return ends;
  }

  /**
   * Gives true as a suspicion begins.
   *
   * @param missedBeats how late this one is. That is not the peer's silence, but what starves this
   *     node often starves the others
   */
  boolean onBeat(int missedBeats) {
    silences.onBeat();
    ownPauses.onBeat();
    ownPauses.note(missedBeats);
    if (suspected) {
      return false;
    }
    int allowed = Math.max(FEWEST_SILENT_BEATS, 2 * Math.max(silences.get(), ownPauses.get()));
    suspected = ++silentBeats > allowed;
    return suspected;
  }
}
