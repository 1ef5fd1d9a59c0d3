package org.chainmail.device.sending;

import com.google.common.collect.Iterables;
import java.util.List;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;

/** Says whether a run may be sealed now, and of which pending sends. */
final class NextSends {
  private final ConversationState state;
  private final Gap gap;
  private final ConditionCheck conditions;
  private final Outbox.Events events;
  private final SendingServices services;

  NextSends(
      ConversationState state,
      Gap gap,
      ConditionCheck conditions,
      Outbox.Events events,
      SendingServices services) {
    this.state = state;
    this.gap = gap;
    this.conditions = conditions;
    this.events = events;
    this.services = services;
  }

  /**
   * The order matters: a check may ask for what it lacks, and the last takes a place in a queue.
   */
  boolean mayBeSealed(List<Outgoing> sends, Diversion diversion) {
    return gap.maySeal()
        && !diversion.awaitsOlderSends()
        && !gap.isClosed() // A send that left for a closed shard could never move to the successor.
        && events.isFoundingWitnessed()
        && isListFreshFor(inTurn(sends))
        && services.window().admits(state.id(), state.steps().nowMillis());
  }

  List<Outgoing> readyAmong(List<Outgoing> sends) {
    return untilMissingFile(conditions.readyAmong(inTurn(sends)));
  }

  static boolean hasFile(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post && !post.chunks().isEmpty();
  }

  /** A run ends with its first file, so later ones can wait. */
  private List<Outgoing> untilMissingFile(List<Outgoing> sends) {
    int first = Iterables.indexOf(sends, send -> send.stopReason() == null && hasFile(send));
    if (first < 0 || sends.getFirst().stopReason() != null) {
      return sends;
    }
    Outgoing.Post post = (Outgoing.Post) sends.get(first).intent();
    if (!events.hasFiles(post.chunks())) {
      return sends.subList(0, first);
    }
    if (!onlyKeepsItsFile(post) && events.isAnyFileGone(post.chunks())) {
      conditions.stop(sends.get(first), Refusal.FILE_GONE);
      return List.of();
    }
    return sends;
  }

  /** A restore that has lost a message's file must not keep its words from being corrected. */
  private static boolean onlyKeepsItsFile(Outgoing.Post post) {
    return Content.in(post.payload())
        .flatMap(Content::version)
        .filter(it -> !it.choosesFile())
        .isPresent();
  }

  /**
   * A strict send passes cancelled ones that never left, whose void would take its one position.
   */
  private static List<Outgoing> inTurn(List<Outgoing> sends) {
    int next = Iterables.indexOf(sends, send -> send.stopReason() == null || send.exposed());
    return next > 0
            && sends.get(next).stopReason() == null
            && sends.get(next).intent() instanceof Outgoing.Post post
            && post.strict()
        ? sends.subList(next, sends.size())
        : sends;
  }

  /** A removal or a cancellation must not wait for the list, since neither seals anything. */
  private boolean isListFreshFor(List<Outgoing> sends) {
    return sends.isEmpty()
        || sends.getFirst().stopReason() != null
        || sends.getFirst().intent() instanceof Outgoing.Change
        || services.revocationWatch().allowsSealing();
  }
}
