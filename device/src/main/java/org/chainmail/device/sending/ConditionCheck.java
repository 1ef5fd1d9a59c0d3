package org.chainmail.device.sending;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Condition;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Head;
import org.jspecify.annotations.Nullable;

/** Lets a send be sealed, and signed for a position, only while its conditions hold. */
public final class ConditionCheck {
  /** A send goes, is refused, or waits until the device can tell. */
  public record Verdict(boolean goes, @Nullable Refusal refusal) {
    public static final Verdict GOES = new Verdict(true, null);
    public static final Verdict WAITS = new Verdict(false, null);

    public static Verdict of(boolean holds, Refusal otherwise) {
      return holds ? GOES : new Verdict(false, otherwise);
    }
  }

  /** Judges a send as if it were to follow the verified head. It keeps what it reads. */
  public interface Judge {
    Verdict judge(Outgoing send, ConversationState state);
  }

  /** Nearly every message has this one. */
  private static final Condition NO_PATIENT = new Condition.About(Optional.empty());

  private final ConversationState state;
  private final Gap gap;
  private final Task task;
  private final SendOutcomes outcomes;
  private final Supplier<Judge> judges;
  private final Runnable onStopped;
  private @Nullable Judge judge;
  private boolean wasAway;

  ConditionCheck(
      ConversationState state,
      Gap gap,
      Task task,
      SendOutcomes outcomes,
      Supplier<Judge> judges,
      Runnable onStopped) {
    this.state = state;
    this.gap = gap;
    this.task = task;
    this.outcomes = outcomes;
    this.judges = judges;
    this.onStopped = onStopped;
  }

  /** What the device has verified may be old, until it has caught up. */
  void onReconnected() {
    wasAway = true;
  }

  /** Frees what was read for the sends that have ended. */
  void forget() {
    judge = null;
  }

  private Judge judge() {
    if (judge == null) {
      judge = judges.get();
    }
    return judge;
  }

  /** Those at the front that may be sealed together now. None, if one had to be stopped. */
  List<Outgoing> readyAmong(List<Outgoing> sends) {
    wasAway = !gap.isCurrent();
    if (sends.isEmpty() || sends.getFirst().stopReason() != null) {
      return sends;
    }
    for (int i = 0; i < sends.size(); i++) {
      Outgoing send = sends.get(i);
      if (i > 0 && (send.stopReason() != null || dependsOn(sends.get(i - 1), send))) {
        return sends.subList(0, i);
      }
      Verdict verdict = enforce(send);
      if (!verdict.goes) {
        return sends.subList(0, verdict.refusal == null ? i : 0);
      }
    }
    return sends;
  }

  /** Whether it can be judged only once those before it have landed. */
  private static boolean dependsOn(Outgoing earlier, Outgoing send) {
    if (earlier.intent() instanceof Outgoing.Post || SendOutcomes.isFounding(earlier)) {
      return send.conditions().stream().anyMatch(Condition::isOfVersions);
    }
    return !send.conditions().isEmpty() || !(send.intent() instanceof Outgoing.Change);
  }

  /** Whether the run may be signed to follow a head, which may be one that was only offered. */
  boolean maySign(Run run, Head previous) {
    List<Outgoing> bound = run.sends.stream().filter(it -> !it.conditions().isEmpty()).toList();
    if (bound.isEmpty()) {
      return true;
    }
    wasAway &= !gap.isCurrent();
    return (!wasAway || gap.maySeal())
        && (previous.equals(state.view().head())
            || bound.stream().noneMatch(ConditionCheck::followsOnlyVerifiedHeads))
        && bound.stream().allMatch(send -> enforce(send).goes);
  }

  /**
   * An offered head stands for entries that are racing this one, unseen. To wait for them costs a
   * send its turn in a crowd, so only those do that could reach the wrong patient or reader, double
   * a notice, or erase what a racing correction needs.
   */
  private static boolean followsOnlyVerifiedHeads(Outgoing send) {
    return send.conditions().stream()
        .anyMatch(
            it ->
                it instanceof Condition.ChatWith
                    || it instanceof Condition.NotYetPosted
                    || it instanceof Condition.SparesTheRest
                    || (it instanceof Condition.About && !it.equals(NO_PATIENT)));
  }

  void stop(Outgoing send, Refusal why) {
    // A run's copy does not know that it has left.
    Outgoing stored = state.store().outgoing(send.id());
    if (stored != null && outcomes.stop(stored, why)) {
      onStopped.run();
    }
  }

  private Verdict enforce(Outgoing send) {
    // A device that has only changed nodes sends before its sync, but not what rests on a
    // condition.
    boolean awaitsSync =
        !gap.isSynced() && !send.conditions().stream().allMatch(NO_PATIENT::equals);
    Verdict verdict = awaitsSync ? Verdict.WAITS : judge().judge(send, state);
    if (verdict.refusal != null) {
      stop(send, verdict.refusal);
    } else if (!verdict.goes) {
      task.in(Outbox.OTHER_PARTS_MILLIS);
    }
    return verdict;
  }
}
