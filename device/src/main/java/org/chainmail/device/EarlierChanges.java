package org.chainmail.device;

import java.time.Duration;
import java.util.function.Consumer;
import org.chainmail.client.content.Place;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.queue.Attempt;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.ChangeAge;
import org.chainmail.wire.relay.ChangeAges;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Read;

/**
 * Finds how much of a conversation came before a request, though the device learnt of it only
 * afterwards. Changes have no dates, so it asks the leader for their ages. Whatever that does not
 * show to be older counts as later.
 *
 * @param part any of the ward's
 */
record EarlierChanges(DeviceParts parts, Attempt attempt, ConversationId part) {
  /** Bounds for how long a relay that lies can pass a later change off as earlier. */
  private static final Duration PROMPTLY = Duration.ofSeconds(5);

  private static final int MOST_QUESTIONS = 3;

  /** For one whose turn may come too late to ask. Call once the device has caught up. */
  void askAhead() {
    try {
      var _ = await();
    } catch (Attempt.NotYet _) {
      // The attempt keeps the answer.
    }
  }

  /** The last entry that is known to have come before the request. */
  Place await() {
    return new ConditionJudge(parts).othersStepsAfter(known()).findAny().isEmpty()
        ? known()
        : attempt.<Place>await("earlier", result -> find(result::accept));
  }

  /** How far the device had got when the request was given. */
  Place known() {
    return KnownNow.placesIn(attempt.request())
        .findAny()
        .orElseGet(() -> new Place(new ConversationHistory(part, parts).parts().getFirst(), 0));
  }

  private void find(Consumer<Place> result) {
    Duration left = PROMPTLY.minus(attempt.waited());
    if (left.isPositive()) {
      ask(MOST_QUESTIONS, parts.steps.within(left, known(), result));
    } else {
      result.accept(known());
    }
  }

  private void ask(int questions, Consumer<Place> result) {
    ConversationState state = parts.conversations.get(parts.wardParts.line(part).getLast()).state;
    Place known = known();
    long head = state.view().head().index();
    long ageWhenAsked = ageMillis();
    Read.Builder read =
        Read.newBuilder()
            .setConversation(Protos.bytes(state.id()))
            .setIndex(head + 1)
            .setLimit(1)
            .setChangeAges(true);
    var _ =
        state
            .requests()
            .ask(
                state.id().shard(),
                DeviceFrame.newBuilder().setRead(read),
                reply -> {
                  ChangeAges ages = reply.getDelivery().getChangeAges();
                  long surely = lastOlderThan(ageMillis(), ages, head);
                  // The ages were taken at some moment of the round trip, which may have been slow.
                  if (questions > 1 && surely < lastOlderThan(ageWhenAsked, ages, head)) {
                    ask(questions - 1, result);
                  } else {
                    long held = known.part().equals(state.id()) ? known.index() : -1;
                    result.accept(surely > held ? new Place(state.id(), surely) : known);
                  }
                });
  }

  private long ageMillis() {
    return attempt.waited().plus(attempt.request().options().age()).toMillis();
  }

  /** Negative if not even the founding is known to be. */
  private static long lastOlderThan(long millis, ChangeAges ages, long head) {
    long last = ages.getListedMs() > millis ? head : -1;
    for (ChangeAge change : ages.getChangesList()) {
      if (change.getAgeMs() <= millis) {
        last = Math.min(last, Math.max(0, change.getIndex()) - 1);
      }
    }
    return last;
  }
}
