package org.chainmail.consensus.replica;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.storage.Scrub;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces a replica's {@link Scrub}, so that damage is found while the other replicas are still well.
 * A start goes on with the last pass or begins one, and another begins daily. For the lane.
 */
final class Scrubber {
  private static final Logger log = LoggerFactory.getLogger(Scrubber.class);
  private static final long INTERVAL_NANOS = TimeUnit.DAYS.toNanos(1);

  private final ReplicaContext context;
  private final Scrub scrub;
  private boolean underWay;
  private long nextPassNanos = System.nanoTime();
  private long nextStepNanos = nextPassNanos;

  Scrubber(ReplicaContext context) {
    this.context = context;
    scrub = context.store().scrub();
  }

  void tick(long nowNanos) {
    boolean isPassDue = nowNanos - nextPassNanos >= 0;
    if (!underWay && nowNanos - nextStepNanos >= 0 && (isPassDue || scrub.isAmidPass())) {
      underWay = true;
      nextPassNanos = isPassDue ? nowNanos + INTERVAL_NANOS : nextPassNanos;
      context.services().workers().execute(() -> context.attempt(() -> step(nowNanos)));
    }
  }

  private void step(long startNanos) throws IOException {
    Scrub.Step step = scrub.step(context.snapshotCheck(), System.currentTimeMillis());
    context.inLane(
        () -> {
          scrub.save(step);
          underWay = false;
          nextStepNanos = startNanos + (long) (1e9 * step.bytes() / scrub.bytesASecond());
          if (!scrub.isAmidPass() && step.bytes() > 0) {
            log.info("{} has checked all its files", context);
          }
        });
  }
}
