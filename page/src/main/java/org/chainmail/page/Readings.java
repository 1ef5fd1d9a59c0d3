package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.chainmail.client.Summary;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.MessageSource;
import org.chainmail.protocol.ConversationId;

/** The user's {@link ConversationReading} of each conversation. */
final class Readings {
  /** So that an app left running does not grow for ever. */
  private static final Duration STARTED_AFRESH = Duration.ofHours(12);

  private static final int PAGES_PER_STEP = 3;

  /** A device that has just joined shows the newest messages before it verifies older ones. */
  private static final long FIRST_SCREEN_MILLIS = 2000;

  private record Kept(ConversationReading reading, long sinceMillis) {}

  private final Session session;
  private final Map<ConversationId, Kept> kept = new HashMap<>();

  Readings(Session session) {
    this.session = session;
  }

  ConversationReading of(ConversationId id) {
    return kept(id).reading;
  }

  /**
   * Reads back to an index that the device holds, and through every later part. That can be far, so
   * it takes as many steps as it needs, and messages get through between them.
   */
  void readBackTo(long index, ConversationCore conversation, Call call, Runnable next) {
    Summary summary = Routes.summaryOf(conversation);
    ConversationReading reading = of(conversation.id());
    List<ConversationId> unfetched = reading.unfetchedLaterParts(summary);
    Runnable again = () -> readBackTo(index, conversation, call, next);
    if (!unfetched.isEmpty() && session.isOnline()) {
      session
          .device()
          .conversation(unfetched.getFirst())
          .history()
          .from(0, 1, call.then(_ -> again.run()));
    } else if (readsOn(reading, index, summary)) {
      call.later(again);
    } else {
      next.run();
    }
  }

  private static boolean readsOn(ConversationReading reading, long index, Summary summary) {
    return IntStream.range(0, PAGES_PER_STEP).allMatch(_ -> reading.readTowards(index, summary));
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
