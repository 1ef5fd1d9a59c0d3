package org.chainmail.cli;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Payload;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.device.LaterSends;
import org.jspecify.annotations.Nullable;

/**
 * Sends a message that may have waited, as for a file, a role or its turn, so that it is marked if
 * other commands of this device have {@linkplain LaterSends got ahead}.
 */
final class LaterWords {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(25);

  /** With no send, the age of the later words that are in its way. */
  private record Attempt(@Nullable Send send, long aheadMillis) {}

  private final Device device;
  private final Duration patience;
  private final BooleanSupplier holdsUpOthers;
  private final Set<SendId> own =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(8L * LaterSends.REACH)
              .<SendId, Boolean>build()
              .asMap());
  private final LaterSends later;

  LaterWords(Device device, Duration patience, BooleanSupplier holdsUpOthers) {
    this.holdsUpOthers = holdsUpOthers;
    this.device = device;
    this.patience = patience;
    later = device.thread().core().laterSends(own::contains);
  }

  /** For what an earlier request has sent in another way. */
  void onEarlier(SendId send) {
    own.add(send);
  }

  /** Waits for later words that are ahead of it in the outbox, to say where they landed. */
  Send send(Content content, Conversation conversation, SendOptions given, RequestTime came) {
    SendId id = given.id().orElseGet(SendId::random);
    SendOptions options = given.withId(id);
    Payload payload = content.toPayload();
    boolean hasFile = content.file().isPresent();
    own.add(id);
    while (came.hasWaited() && came.age().compareTo(given.expiry()) < 0) {
      Attempt attempt =
          device.thread().call(_ -> attempt(payload, hasFile, conversation, options, came)).join();
      if (attempt.send != null) {
        return attempt.send;
      }
      // Patience runs from when the words were written, so that they hold a queue up only once.
      if (attempt.aheadMillis > patience.toMillis() && holdsUpOthers.getAsBoolean()) {
        throw new CommandFailure(
            "A message that this device was given later is still pending there, and this one would land after it. Nothing was sent.");
      }
      Uninterruptibles.sleepUninterruptibly(LOOK_AGAIN);
    }
    return conversation.send(payload, options.withAge(came.age()));
  }

  /** A send from the device's thread joins its step, so no other command can queue in between. */
  private Attempt attempt(
      Payload payload,
      boolean hasFile,
      Conversation conversation,
      SendOptions options,
      RequestTime came) {
    return switch (later.turnOf(conversation.id(), options.withAge(came.age()), hasFile)) {
      case LaterSends.Go go ->
          new Attempt(conversation.send(payload, go.options().withAge(came.age())), 0);
      case LaterSends.Wait ahead -> new Attempt(null, ahead.ageMillis());
    };
  }
}
