package org.chainmail.device;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;

/**
 * What must come before a ward's contents are given out. Every part is brought up to date and then
 * held against the witness, so that its status shows a fork or a withheld entry.
 */
final class WardCheck {
  private static final Duration BRIEFLY = Duration.ofSeconds(5);

  private final ConversationId id;
  private final DeviceParts parts;
  private final Duration patience;
  private final Callback<Boolean> result;
  private final Task watchdog;
  private long entries;
  private boolean ended;

  private WardCheck(
      ConversationId id, DeviceParts parts, Duration patience, Callback<Boolean> result) {
    this.id = id;
    this.parts = parts;
    this.patience = patience;
    this.result = result;
    watchdog = parts.steps.task(this::endUnlessFetching);
  }

  /** Gives whether the relay answered. Patience is renewed for as long as entries arrive. */
  static void run(
      ConversationId id, DeviceParts parts, Duration patience, Callback<Boolean> result) {
    new WardCheck(id, parts, patience, result).start();
  }

  /** For a file that can also be made offline. */
  static void runBriefly(ConversationId id, DeviceParts parts, Callback<Boolean> result) {
    Consumer<Boolean> onDialled =
        parts.steps.within(
            BRIEFLY, false, online -> run(id, parts, online ? BRIEFLY : Duration.ZERO, result));
    parts.readiness.whenDialled(
        () -> parts.steps.task(() -> onDialled.accept(parts.relay.isOnline())).in(0));
  }

  private void start() {
    entries = entriesHeld();
    watchdog.in(patience.toMillis());
    new ConversationCore(id, parts)
        .catchUp(Callback.of(_ -> catchUpBefore(id), why -> end(() -> result.fail(why))));
  }

  /** An earlier part that the user may not read does not keep them from this one. */
  private void catchUpBefore(ConversationId part) {
    List<ConversationId> earlier = citedBy(part);
    if (earlier.isEmpty()) {
      end(() -> askWitness(true));
      return;
    }
    Task next = parts.steps.task(() -> catchUpBefore(earlier.getFirst()));
    parts
        .conversations
        .get(earlier.getFirst())
        .whenCaughtUp(Callback.of(_ -> next.in(0), _ -> next.in(0)));
  }

  /** The newest first, whether or not the device has them yet. */
  private List<ConversationId> citedBy(ConversationId part) {
    View view = parts.conversations.view(part);
    return view == null
        ? List.of()
        : Seam.allBefore(view, parts.store).stream().map(seam -> seam.old().id()).toList();
  }

  private List<ConversationId> all() {
    return Stream.concat(citedBy(id).stream(), parts.wardParts.line(id).stream()).toList();
  }

  private long entriesHeld() {
    return all().stream().mapToLong(part -> parts.conversations.headIndex(part) + 1).sum();
  }

  private void endUnlessFetching() {
    long before = entries;
    entries = entriesHeld();
    if (entries == before) {
      end(() -> askWitness(false));
    } else {
      watchdog.in(patience.toMillis());
    }
  }

  private void end(Runnable last) {
    if (!ended) {
      ended = true;
      watchdog.cancel();
      last.run();
    }
  }

  private void askWitness(boolean relayAnswered) {
    Countdown.forEach(
        all(),
        (part, done) -> parts.conversations.get(part).askWitness(done),
        () -> result.accept(relayAnswered));
  }
}
