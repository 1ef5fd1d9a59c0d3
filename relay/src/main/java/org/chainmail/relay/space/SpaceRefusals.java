package org.chainmail.relay.space;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.chainmail.wire.relay.Failure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator who is being turned away for want of space. Thread-safe. */
public final class SpaceRefusals {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceRefusals.class);

  private final int shard;
  private final Counter count;
  private final Set<String> lately =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .expireAfterWrite(Duration.ofMinutes(10))
              .executor(Runnable::run)
              .<String, Boolean>build()
              .asMap());

  public SpaceRefusals(int shard, MeterRegistry meters) {
    this.shard = shard;
    count = meters.counter("chainmail.writes.refused.for.space");
  }

  public void record(Failure failure) {
    count.increment();
    if (!lately.contains(failure.getDetail()) && lately.add(failure.getDetail())) {
      LOG.warn("Shard {} is refusing writes: {}", shard, failure.getDetail());
    }
  }
}
