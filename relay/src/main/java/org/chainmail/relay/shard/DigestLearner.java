package org.chainmail.relay.shard;

import java.time.Duration;

/**
 * Reads the heads of each online user once, while all is calm, so that {@link Trails} knows their
 * digests before a fault brings everybody at the same moment. For one thread.
 */
final class DigestLearner {
  static final Duration STEP_EVERY = Duration.ofMillis(100);

  /** About a third of a core, which learns a hospital's shard in 20 s. */
  private static final int HEADS_A_STEP = 12_000;

  /** What beginning a scan costs, in heads. */
  private static final int HEADS_A_SCAN = 4;

  private static final int USERS_A_STEP = 8192;

  private final Whereabouts whereabouts;
  private final Trails trails;
  private int next;

  DigestLearner(Whereabouts whereabouts, Trails trails) {
    this.whereabouts = whereabouts;
    this.trails = trails;
  }

  void step(HeadList heads, long nowNanos) {
    next = next < whereabouts.count() ? next : 0;
    for (int seen = 0, read = 0; seen < USERS_A_STEP && read < HEADS_A_STEP; seen++, next++) {
      next = trails.nextUnknown(next);
      if (next >= whereabouts.count()) {
        return;
      }
      if (whereabouts.connectionsOf(next).length > 0 && trails.isDueToLearn(next, nowNanos)) {
        read += HEADS_A_SCAN + heads.learn(whereabouts.nameOf(next));
      }
    }
  }
}
