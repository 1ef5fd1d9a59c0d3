package org.chainmail.device;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Latest;
import org.chainmail.client.content.Place;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;

/** Relates a correction that is being sent to the versions in a conversation and in its outbox. */
record Correcting(
    ConversationCore conversation,
    DeviceParts parts,
    Function<ConversationId, ConversationReading> readings) {

  Content written(Content draft, List<Content> alsoUnsent, Duration age) {
    return readings
        .apply(holderOf(draft.corrects().orElseThrow()))
        .written(draft, Stream.concat(queued().stream(), alsoUnsent.stream()).toList(), age);
  }

  /**
   * A draft replaces whichever version stands, but must not take on another patient, or undo a
   * withdrawal, that its device has yet to hear of. Nor may it replace one that was written while
   * it waited, as for its file.
   *
   * @param waited in the queue, since it was given with these options
   */
  List<Condition> conditionsOf(Content draft, SendOptions options, Duration waited) {
    Citation cited = draft.corrects().orElseThrow();
    ConversationId holder = holderOf(cited);
    Message version =
        new ConversationHistory(holder, parts)
            .tryBetween(cited.index(), cited.index())
            .flatMap(items -> Item.messagesIn(items).stream().filter(cited::matches).findAny())
            .orElse(null);
    if (version == null || (draft.isWithdrawn() && options.age().plus(waited).isZero())) {
      return List.of();
    }
    Latest latest = readings.apply(holder).latest(version, queued());
    Message standing = latest.standing();
    if (!standing.hash().equals(version.hash()) && wasWrittenSince(standing, options, waited)) {
      return List.of(Condition.standing(version, List.of()));
    }
    return Stream.concat(latest.standing().content().stream(), latest.unsent().stream())
        .reduce((_, later) -> later)
        .filter(last -> !last.isWithdrawn() && !draft.isWithdrawn())
        .<Condition>map(
            last -> new Condition.StillAbout(Place.of(version), version.hash(), last.patient()))
        .stream()
        .toList();
  }

  /** This device can have got ahead of a draft only before that was given to it. */
  private boolean wasWrittenSince(Message version, SendOptions draft, Duration waited) {
    boolean isOwn =
        version.sender().device().id().equals(parts.setup.signer().certificate().device().id());
    Duration age = draft.age().plus(waited);
    if ((isOwn ? draft.age() : age).isZero()) {
      return false;
    }
    long now = parts.clock.now().hospitalMillis();
    long written =
        Math.min(version.atMillis(), version.arrivedAtMillis())
            - (isOwn ? 0 : Crossings.SLACK_MILLIS);
    boolean isOfFastClock =
        written > now
            && version.conversation().equals(conversation.id())
            && version.index() <= draft.seen().orElse(-1);
    return written > now - age.toMillis() && !isOfFastClock;
  }

  /**
   * Whether a correction will be urgent though it does not say so, since its device has by now
   * heard of an urgent version.
   */
  boolean keepsUrgency(Content correction) {
    Place known = correction.version().orElseThrow().known();
    List<ConversationId> held =
        conversation.history().parts().stream()
            .filter(part -> parts.conversations.get(part).state.exists())
            .toList();
    if (held.isEmpty()) {
      return false;
    }
    boolean isHeld = held.contains(known.part());
    Summary part = parts.conversations.get(isHeld ? known.part() : held.getFirst()).summary();
    return readings
        .apply(part.id())
        .annotationsSince(Math.max(part.oldest(), isHeld ? known.index() : 0), part)
        .hasUrgentVersion(correction, parts.user());
  }

  /**
   * The relay erases a file with the last message that cites it, though devices still show that.
   */
  void requireKeptFile(Content content) {
    if (content.file().isEmpty() || content.version().filter(it -> !it.choosesFile()).isEmpty()) {
      return;
    }
    Citation cited = content.corrects().orElseThrow();
    ConversationId holder = holderOf(cited);
    boolean isGone =
        isErased(holder, cited.index())
            && new ConversationHistory(holder, parts)
                .tryBetween(cited.index(), cited.index()).stream()
                    .flatMap(items -> Item.messagesIn(items).stream())
                    .map(version -> readings.apply(holder).latest(version, queued()))
                    .filter(latest -> latest.unsent().isEmpty())
                    .map(Latest::standing)
                    .anyMatch(last -> isErased(last.conversation(), last.index()));
    if (isGone) {
      throw new MalformedException(
          "an admin has had that message erased, and its file with it: attach the file again");
    }
  }

  private boolean isErased(ConversationId part, long index) {
    return index < parts.conversations.get(part).state.erasedBefore();
  }

  private ConversationId holderOf(Citation cited) {
    List<ConversationId> all = conversation.history().parts();
    return all.stream()
        .filter(
            part ->
                parts.store.entries(part, cited.index(), cited.index()).stream()
                    .anyMatch(stored -> stored.hash().equals(cited.hash())))
        .findAny()
        .orElse(all.getFirst());
  }

  private List<Content> queued() {
    return conversation.unsent().stream()
        .filter(send -> send.outcome().equals(Outcome.PENDING) && !send.stopping())
        .flatMap(send -> Content.in(send.payload()).stream())
        .toList();
  }
}
