package org.chainmail.relay.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator of programs that are too old, since nobody watches a bot. Thread-safe. */
final class ShutOutPrograms {
  private static final Logger LOG = LoggerFactory.getLogger(ShutOutPrograms.class);

  private final Counter dials;
  private final Cache<Hash, Boolean> named =
      CacheBuilder.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofHours(1)).build();

  ShutOutPrograms(MeterRegistry meters) {
    dials = meters.counter("chainmail.programs.shut.out");
  }

  void onDial(Certificate device) {
    dials.increment();
    if (named.asMap().putIfAbsent(device.id(), true) == null) {
      LOG.warn(
          "A program of {} is too old for the feature level, and receives nothing. Update it, or revoke its device {}",
          device.subject(),
          device.id());
    }
  }
}
