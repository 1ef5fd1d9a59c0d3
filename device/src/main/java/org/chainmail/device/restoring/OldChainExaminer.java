package org.chainmail.device.restoring;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.FormerRulers;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.WitnessedLosses;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.joining.RosterCheck;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;

/**
 * Learns all that can be known of a restored conversation: what the witness holds, and then what
 * members hand back. Nothing is founded, moved, given up, sealed or granted before that.
 */
final class OldChainExaminer {
  private static final long RETRY_MILLIS = 1000;
  private static final long LONGEST_RETRY_MILLIS = 16_000;

  private final ActiveConversations conversations;
  private final Steps steps;
  private final DeviceStore store;
  private final HeadChecks heads;

  /** For each that is being examined, the conversations that wait for it. */
  private final SetMultimap<ConversationId, ConversationId> waiting = LinkedHashMultimap.create();

  private final Map<ConversationId, Backoff> retries = new HashMap<>(0);
  private final Set<ConversationId> pausing = new HashSet<>(0);

  OldChainExaminer(
      ActiveConversations conversations, Steps steps, DeviceStore store, HeadChecks heads) {
    this.conversations = conversations;
    this.steps = steps;
    this.store = store;
    this.heads = heads;
  }

  /** Whether the device has all that is to be had, having waited a while for the rest. */
  static boolean hasAllItCanGet(ActiveConversation old) {
    View view = old.state.view();
    Summary summary = old.summary();
    Optional<Status.Missing> missing =
        summary.status().missing().filter(_ -> !hasGoneOn(old, summary));
    // The relay proves a roster only to members.
    return view.standing().isForked()
        || (missing.map(it -> it.overdue() && !awaitHandBack(old)).orElseGet(old.gap::isCurrent)
            && !RosterCheck.isNeeded(old.state));
  }

  /**
   * Entries can be missed long before the notice, and are handed back only after it. Gives whether
   * it is still new, and then has the conversation reviewed once it is not.
   */
  private static boolean awaitHandBack(ActiveConversation old) {
    long now = old.state.steps().wallMillis();
    Optional<Long> ageMillis =
        old.summary()
            .restore()
            .map(notice -> now - notice.atMillis())
            .filter(age -> Math.abs(age) < Intake.OVERDUE_MILLIS); // Its clock may be far behind.
    ageMillis.ifPresent(age -> old.reviewIn(Intake.OVERDUE_MILLIS - age));
    return ageMillis.isPresent();
  }

  /**
   * Others have then done the waiting, which each new device and sign-in would otherwise repeat.
   */
  private static boolean hasGoneOn(ActiveConversation old, Summary summary) {
    long longAgo = old.state.steps().wallMillis() - Intake.OVERDUE_MILLIS;
    return summary.successor().isPresent()
        && summary.restore().filter(notice -> notice.atMillis() < longAgo).isPresent();
  }

  /** The waiter is reviewed after this attempt, and asks again if it failed. */
  void examine(ConversationId old, ConversationId waiter) {
    boolean begun = waiting.containsKey(old);
    waiting.put(old, waiter);
    Backoff retry = retries.get(old);
    if (!begun) {
      long held = conversations.get(old).state.view().head().index();
      heads.kept(old, held, shown -> onWitnessed(old, shown));
    } else if (retry != null && pausing.contains(old)) {
      releaseWhenDue(old, retry);
    }
  }

  private void retryLater(ConversationId id) {
    Backoff retry =
        retries.computeIfAbsent(
            id,
            _ -> new Backoff(steps.task(() -> release(id)), RETRY_MILLIS, LONGEST_RETRY_MILLIS));
    retry.fail();
    pausing.add(id);
    releaseWhenDue(id, retry);
  }

  private void releaseWhenDue(ConversationId id, Backoff retry) {
    if (List.copyOf(waiting.get(id)).stream()
        .filter(conversations::isActive)
        .anyMatch(
            waiter -> conversations.get(waiter).outboxInUse().filter(Outbox::isBusy).isPresent())) {
      retry.shorten(RETRY_MILLIS);
    }
    var _ = retry.isReady();
  }

  private void onWitnessed(ConversationId id, Optional<Kept> shown) {
    boolean unanswered = shown.map(Kept::mayLackLosses).orElseGet(heads::hasWitness);
    if (unanswered
        && (WitnessedLosses.of(id, store).unanswered() || KnownSuccessor.of(id, store).isOpen())) {
      retryLater(id);
      return;
    }
    ActiveConversation old = conversations.get(id);
    Kept kept = shown.orElse(Kept.NOTHING);
    kept.of(Kind.ERASE).forEach(order -> passOn(order, old));
    handBackAfter(old.state.view().head(), kept, id);
    WitnessedLosses losses =
        WitnessedLosses.of(id, store)
            .plus(kept.removals(), old.state.view().head().index())
            .withHoldAt(kept.holdIndex());
    losses.save(id, store);
    kept.lifting().ifPresent(lifting -> LostHolds.onWitnessed(lifting, old.state));
    if (FormerRulers.onWitnessed(id, kept.sizeAtRestore(), store)) {
      old.review();
    }

    retries.remove(id);
    long ticket = old.gap.refresh();
    old.waiters.until(
        () -> {
          boolean heard = old.gap.isAnswered(ticket) || old.state.view().standing().isForked();
          if (!heard || !hasAllItCanGet(old)) {
            return false;
          }
          handBackAfter(old.state.view().head(), kept, id); // Members may have filled the gap.
          // A successor reads the old view from the store.
          steps.task(() -> complete(id, losses.knownThrough(), unanswered)).inNextStep();
          return true;
        });
  }

  /** Nobody who holds the order itself may ever come back, and the bodies are served meanwhile. */
  private void passOn(Ruling order, ActiveConversation old) {
    if (order.head().index() > old.state.view().head().index()) {
      old.summary()
          .restore()
          .flatMap(notice -> ErasureProofs.ofWitnessedOrder(order, Optional.of(notice)))
          .map(LateErasures::showing)
          .ifPresent(proof -> old.state.requests().ask(old.state.id().shard(), proof, _ -> {}));
    }
  }

  /** Nobody else may hold them, and every reader would then stay behind for ever. */
  private void handBackAfter(Head head, Kept kept, ConversationId id) {
    kept.rulings().stream()
        .filter(it -> it.previous().equals(head) && it.receipt().conversation().equals(id))
        .findFirst()
        .ifPresent(
            next ->
                conversations
                    .get(id)
                    .state
                    .requests()
                    .ask(
                        id.shard(),
                        LostEntries.showing(next),
                        reply -> {
                          if (reply.hasDone()) {
                            conversations.get(id).gap.refresh();
                            handBackAfter(next.head(), kept, id);
                          }
                        }));
  }

  private void complete(ConversationId id, long askedThrough, boolean unanswered) {
    WitnessedLosses losses = WitnessedLosses.of(id, store);
    if (losses.knownThrough() == askedThrough) {
      (unanswered ? losses.withoutAnswer() : losses.completed()).save(id, store);
    }
    release(id);
  }

  private void release(ConversationId id) {
    pausing.remove(id);
    waiting.removeAll(id).forEach(waiter -> conversations.review(waiter).state.markChanged());
  }
}
