package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.chainmail.client.Summary;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.MessageSource;
import org.chainmail.protocol.ConversationId;

/** The user's {@link ConversationReading} of each conversation. */
final class Readings {
  /** So that an app left running does not grow for ever. */
  private static final Duration STARTED_AFRESH = Duration.ofHours(12);

  private static final int ENTRIES_PER_STEP = 512;

  /** A device that has just joined shows the newest messages before it verifies older ones. */
  private static final long FIRST_SCREEN_MILLIS = 2000;

  private static final class Kept {
    final ConversationReading reading;
    final long sinceMillis;
    long readFrom = Long.MAX_VALUE;

    Kept(ConversationReading reading, long sinceMillis) {
      this.reading = reading;
      this.sinceMillis = sinceMillis;
    }
  }

  private final Session session;
  private final Map<ConversationId, Kept> kept = new HashMap<>();

  Readings(Session session) {
    this.session = session;
  }

  ConversationReading of(ConversationId id) {
    return kept(id).reading;
  }

  /**
   * Reads back to an index that the device holds. That can be far, so it takes as many steps as it
   * needs, and messages get through between them.
   */
  void readBackTo(long index, ConversationCore conversation, Call call, Runnable next) {
    Summary summary = Routes.summaryOf(conversation);
    Kept state = kept(conversation.id());
    long from = Math.min(state.readFrom, summary.shown()) - ENTRIES_PER_STEP;
    if (state.reading.readOnInSuccessor(summary)) {
      call.later(() -> readBackTo(index, conversation, call, next));
    } else if (from <= index) {
      next.run();
    } else {
      state.reading.annotationsSince(from, summary);
      state.readFrom = from;
      call.later(() -> readBackTo(index, conversation, call, next));
    }
  }

  private Kept kept(ConversationId id) {
    long nowMillis = session.host().nowMillis();
    Kept found = kept.get(id);
    if (found == null || nowMillis - found.sinceMillis > STARTED_AFRESH.toMillis()) {
      MessageSource source = session.device().conversation(id).history();
      long fromMillis = nowMillis + FIRST_SCREEN_MILLIS;
      LongConsumer prefetch =
          index ->
              session.after(
                  Duration.ofMillis(Math.max(0, fromMillis - session.host().nowMillis())),
                  () -> source.prefetch(index));
      found = new Kept(new ConversationReading(session.user(), source, prefetch), nowMillis);
      kept.put(id, found);
    }
    return found;
  }
}
