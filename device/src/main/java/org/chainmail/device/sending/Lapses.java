package org.chainmail.device.sending;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.device.step.Task;

/** Stops the sends that may no longer go: expired, overtaken, rejected or copied. */
final class Lapses {
  /** The two clocks are not read at the same instant. */
  static final long JITTER_MILLIS = 1000;

  private final ConversationState state;
  private final Task task;
  private final SendOutcomes outcomes;
  private long nextExpiryMillis = Long.MAX_VALUE;

  /** The same by the monotonic clock, which nobody can set back, but which may stop in sleep. */
  private long nextMonotonicMillis = Long.MAX_VALUE;

  Lapses(ConversationState state, Task task, SendOutcomes outcomes) {
    this.state = state;
    this.task = task;
    this.outcomes = outcomes;
  }

  void expectIn(Duration expiry) {
    nextExpiryMillis = Math.min(nextExpiryMillis, state.steps().wallMillis() + expiry.toMillis());
    nextMonotonicMillis =
        Math.min(nextMonotonicMillis, state.steps().nowMillis() + expiry.toMillis());
  }

  boolean isExpiryDue() {
    return nextExpiryMillis != Long.MAX_VALUE && untilNextMillis() <= 0;
  }

  void wakeAtNextExpiry() {
    if (nextExpiryMillis != Long.MAX_VALUE) {
      task.in(untilNextMillis());
    }
  }

  private long untilNextMillis() {
    return Math.min(
        nextExpiryMillis - state.steps().wallMillis(),
        nextMonotonicMillis - state.steps().nowMillis());
  }

  void reset() {
    nextExpiryMillis = Long.MAX_VALUE;
    nextMonotonicMillis = Long.MAX_VALUE;
  }

  /** Setting the clock back gains a send no time. */
  private long leftMillis(Outgoing send) {
    long setBack = outcomes.clockSetBackMillis(send);
    long now = state.steps().wallMillis() + (setBack > JITTER_MILLIS ? setBack : 0);
    return send.expiresAtMillis() - now;
  }

  /** True if that changed anything. */
  boolean stopAny(List<Outgoing> sends) {
    boolean changed = false;
    boolean displaced =
        Seam.before(state.view(), state.store()).filter(Seam::goesOnElsewhere).isPresent();
    reset();
    for (Outgoing stored : sends) {
      Outgoing send = outcomes.ages.onOwnClock(stored);
      long leftMillis = leftMillis(send);
      if (send.intent() instanceof Outgoing.Post post
          && post.strict()
          && (state.view().head().index() > post.seen()
              || Crossings.holdsAnother(post.skipped(), state.user(), state)
              || post.missedBeforeRestore())) {
        outcomes.refuse(
            send, Objects.requireNonNullElse(send.stopReason(), Refusal.POSITION_TAKEN));
        changed = true;
      } else if (displaced && isPost(send) && outcomes.stop(send, Refusal.RESTORED)) {
        changed = true;
      } else if (send.stopReason() == null && leftMillis > 0) {
        expectIn(Duration.ofMillis(leftMillis));
      } else if (send.stopReason() == null && outcomes.stop(send, Refusal.EXPIRED)) {
        changed = true;
        if (SendOutcomes.isFounding(send)) {
          break; // The rest went with it.
        }
      }
    }
    return changed;
  }

  void stopInherited() {
    for (Outgoing send : state.store().pending(state.id(), Integer.MAX_VALUE)) {
      if (SendOutcomes.isFounding(send)) {
        state.store().put(send.asExposed()); // It cannot stop, and the original may have sent it.
      } else {
        outcomes.stop(send, Refusal.SUPERSEDED);
      }
    }
  }

  /** False if the relay's reason for rejecting the flight stops no send. */
  boolean stopRejected(Flight flight) {
    List<Outgoing> sends = flight.run.sends;
    if (flight.isOverBudget() && !sends.isEmpty() && isPost(sends.getFirst())) {
      stopPosts(_ -> true, Refusal.OVER_BUDGET);
      return true;
    }
    if (flight.lacksItsFile()) {
      List<SendId> withFile = sends.stream().filter(NextSends::hasFile).map(Outgoing::id).toList();
      stopPosts(send -> withFile.contains(send.id()), Refusal.FILE_GONE);
      return true;
    }
    return false;
  }

  /** The relay's word refuses nothing: a void on the chain does. */
  private void stopPosts(Predicate<Outgoing> which, Refusal why) {
    for (Outgoing send : state.store().pending(state.id(), Integer.MAX_VALUE)) {
      if (isPost(send) && which.test(send)) {
        outcomes.stopByVoid(send, why);
      }
    }
  }

  private static boolean isPost(Outgoing send) {
    return send.intent() instanceof Outgoing.Post;
  }
}
