package org.chainmail.relay.shard;

import java.time.Duration;
import java.util.List;
import org.chainmail.protocol.UserId;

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
    List<Whereabouts.User> users = whereabouts.numbered(next, USERS_A_STEP);
    for (int i = 0, read = 0; i < users.size() && read < HEADS_A_STEP; i++, next++) {
      Whereabouts.User user = users.get(i);
      if (user.connections.length > 0 && trails.isDueToLearn(user, nowNanos)) {
        read += HEADS_A_SCAN + heads.learn(new UserId(user.name));
      }
    }
  }
}
