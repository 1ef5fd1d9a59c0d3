package org.chainmail.lab.contention;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.Hash;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.contention.ProposedRun;
import org.chainmail.relay.contention.Tail;

/** The plain rule: a loser is told the newest head, at once or after a random, doubling wait. */
final class Relink implements Contention {
  private static final long FIRST_WAIT_NANOS = 20_000_000;

  private record Waiting(ProposedRun run, long dueNanos) {}

  private final int doublings;
  private final RandomGenerator random;
  private final Map<Hash, Integer> losses = new HashMap<>();
  private final Map<Hash, Waiting> waiting = new HashMap<>();

  Relink(int doublings, RandomGenerator random) {
    this.doublings = doublings;
    this.random = random;
  }

  @Override
  public void onRun(Tail tail, ProposedRun run, long nowNanos) {
    waiting.remove(run.device());
    if (tail.attempt(run) != Tail.Attempt.LOST) {
      losses.remove(run.device());
    } else if (doublings == 0) {
      run.offer(tail.state().head());
    } else {
      int lost = Math.min(losses.merge(run.device(), 1, Integer::sum), doublings);
      long wait = random.nextLong(FIRST_WAIT_NANOS << lost);
      waiting.put(run.device(), new Waiting(run, nowNanos + wait));
    }
  }

  @Override
  public void onTick(Tail tail, long nowNanos) {
    for (Iterator<Waiting> each = waiting.values().iterator(); each.hasNext(); ) {
      Waiting loser = each.next();
      if (nowNanos - loser.dueNanos >= 0) {
        each.remove();
        loser.run.offer(tail.state().head());
      }
    }
  }

  @Override
  public boolean isIdle() {
    return waiting.isEmpty();
  }
}
