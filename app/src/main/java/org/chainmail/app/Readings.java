package org.chainmail.app;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import org.chainmail.client.Device;
import org.chainmail.client.content.Reading;
import org.chainmail.protocol.ConversationId;

/** The user's {@link Reading} of each conversation. */
final class Readings {
  /** So that an app left running does not grow for ever. */
  private static final Duration STARTED_AFRESH = Duration.ofHours(12);

  private final LoadingCache<ConversationId, Reading> readings;

  Readings(Device device) {
    readings =
        Caffeine.newBuilder()
            .expireAfterWrite(STARTED_AFRESH)
            .build(id -> new Reading(device, device.conversation(id)));
  }

  Reading of(ConversationId id) {
    return readings.get(id);
  }
}
