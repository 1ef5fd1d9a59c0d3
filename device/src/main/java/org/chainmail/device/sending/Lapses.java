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
  private final ConversationState state;
  private final Task task;
  private final SendOutcomes outcomes;
  private long nextExpiryMillis = Long.MAX_VALUE;

  Lapses(ConversationState state, Task task, SendOutcomes outcomes) {
    this.state = state;
    this.task = task;
    this.outcomes = outcomes;
  }

  void expectIn(Duration expiry) {
    nextExpiryMillis = Math.min(nextExpiryMillis, state.steps().wallMillis() + expiry.toMillis());
  }

  boolean isExpiryDue() {
    return state.steps().wallMillis() >= nextExpiryMillis;
  }

  void wakeAtNextExpiry() {
    if (nextExpiryMillis != Long.MAX_VALUE) {
      task.in(nextExpiryMillis - state.steps().wallMillis());
    }
  }

  void reset() {
    nextExpiryMillis = Long.MAX_VALUE;
  }

  /** True if that changed anything. */
  boolean stopAny(List<Outgoing> sends) {
    long now = state.steps().wallMillis();
    boolean changed = false;
    boolean displaced =
        Seam.before(state.view(), state.store()).filter(Seam::goesOnElsewhere).isPresent();
    nextExpiryMillis = Long.MAX_VALUE;
    for (Outgoing send : sends) {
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
      } else if (send.stopReason() == null && now < send.expiresAtMillis()) {
        nextExpiryMillis = Math.min(nextExpiryMillis, send.expiresAtMillis());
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
