package org.chainmail.device;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.Partners;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.sending.ConditionCheck;
import org.chainmail.device.sending.ConditionCheck.Verdict;
import org.chainmail.device.sending.CopiedStore;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.sending.UnclaimedChanges;
import org.chainmail.device.sending.Wakes;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;

/** Says whether a send's conditions hold, by what the device has verified. */
final class ConditionJudge implements ConditionCheck.Judge {
  /** A new key may open a version that the reading has passed over. */
  private record Kept(ConversationReading reading, int keys) {}

  private final DeviceParts parts;

  /** A send is judged for each position, and must be signed before another takes that. */
  private final Map<ConversationId, Kept> readings = new HashMap<>(0);

  ConditionJudge(DeviceParts parts) {
    this.parts = parts;
  }

  @Override
  public Verdict judge(Outgoing send, ConversationState state) {
    for (Condition condition : send.conditions()) {
      Verdict verdict =
          holds(condition, send, state)
              .map(holds -> Verdict.of(holds, condition.otherwise()))
              .orElse(Verdict.WAITS);
      if (!verdict.goes()) {
        return verdict;
      }
    }
    // A device of 0.6.0 would go on asking for an acknowledgement, and show no taker.
    if (parts.revocations.level().isBelow(Level.FOUR) && Wakes.isAlert(send)) {
      return parts.readiness.isUpToDate()
          ? Verdict.of(false, Refusal.LEVEL_TOO_LOW)
          : Verdict.WAITS;
    }
    return Verdict.of(Boards.fits(send.intent(), state), Refusal.NOTICES_ONLY);
  }

  private void wake(Outgoing send) {
    parts.conversations.get(send.conversation()).outboxInUse().ifPresent(Outbox::wake);
  }

  /** Empty while the device cannot tell. */
  private Optional<Boolean> holds(Condition condition, Outgoing send, ConversationState state) {
    return switch (condition) {
      case Condition.Titled(String title) -> ofTitle(state, title::equals);
      case Condition.About(Optional<Patient> patient) ->
          ofTitle(state, title -> Patient.inTitle(title).equals(patient));
      case Condition.ChatWith(UserId colleague) ->
          Titles.isInDoubt(state)
              ? Optional.empty()
              : Optional.of(
                  state.view().access().isMember(colleague)
                      && Partners.evenIfLocked(state).equals(Optional.of(colleague)));
      case Condition.NoRepeat _ -> isNoRepeat(send, state);
      case Condition.UndoesNothingSince(Place place) -> Optional.of(!undoes(send.intent(), place));
      case Condition.SparesTheRest(Place cut, List<Place> along) ->
          parts.erasureLimits.get().isSafe(cut.part(), cut.index(), along, () -> wake(send));
      case Condition.NotYetPosted _ ->
          state.view().shown() < state.view().head().index()
              ? Optional.empty()
              : Optional.of(
                  !(send.intent() instanceof Outgoing.Post post
                      && Boards.isPostedIn(
                          new ConversationHistory(state.id(), parts),
                          parts.user(),
                          post.payload())));
      case Condition.OnCall(UserId role) ->
          Optional.of(
              parts.decrees.rota(role).isEmpty()
                  || parts.decrees.duty(role).filter(Duty::hasEnded).isEmpty());
      case Condition.Stands(Place place, Hash version, List<SendId> alsoSeen) ->
          ofStanding(
              state,
              place,
              version,
              it ->
                  it.hash().equals(version)
                      || it.letter().map(Letter::id).filter(alsoSeen::contains).isPresent());
      case Condition.StillAbout(Place place, Hash version, Optional<Patient> patient) ->
          ofStanding(
              state,
              place,
              version,
              it ->
                  it.content()
                      .filter(said -> said.isWithdrawn() || !said.patient().equals(patient))
                      .isEmpty());
    };
  }

  boolean undoes(Outgoing.Intent change, Place since) {
    return othersStepsAfter(since).anyMatch(step -> undoes(change, step));
  }

  /** This device's own changes came earlier, since they share its queue. */
  Stream<RosterStep> othersStepsAfter(Place since) {
    Hash own = parts.setup.signer().certificate().device().id();
    return parts.wardParts.line(since.part()).stream()
        .flatMap(
            part ->
                new ConversationHistory(part, parts)
                    .rosterStepsAfter(part.equals(since.part()) ? since.index() : 0).stream())
        .filter(step -> !step.device().equals(own));
  }

  private boolean undoes(Outgoing.Intent change, RosterStep step) {
    if (!(change instanceof Outgoing.Change(Control.Members wanted)
        && step.control() instanceof Control.Members made)) {
      return change instanceof Outgoing.Retitle && step.control() instanceof Control.Rename;
    }
    for (Control.Seat seat : made.added()) {
      // An admin must not put off their removal by seating themselves again and again.
      boolean isWanted =
          step.admitted().contains(seat.user()) || step.sender().equals(parts.user());
      if ((isWanted && wanted.removed().contains(seat.user()))
          || wanted.added().contains(new Control.Seat(seat.user(), !seat.admin()))) {
        return true;
      }
    }
    return wanted.added().stream().anyMatch(seat -> made.removed().contains(seat.user()));
  }

  private Optional<Boolean> isNoRepeat(Outgoing change, ConversationState state) {
    return CopiedStore.isBehind(parts.store)
        ? Optional.empty()
        : Optional.of(
            new ConversationHistory(state.id(), parts)
                .parts().stream()
                    .map(part -> new UnclaimedChanges(parts.conversations.get(part).state))
                    .noneMatch(unclaimed -> unclaimed.claim(change.intent())));
  }

  private static Optional<Boolean> ofTitle(ConversationState state, Predicate<String> test) {
    String title = state.view().title();
    return title.isEmpty() && Titles.isLocked(state)
        ? Optional.empty()
        : Optional.of(test.test(title));
  }

  private Optional<Boolean> ofStanding(
      ConversationState state, Place place, Hash hash, Predicate<Message> test) {
    ConversationHistory part = new ConversationHistory(place.part(), parts);
    long index = place.index();
    Summary summary = part.summary();
    if (state.view().shown() < state.view().head().index()
        || index > summary.shown()
        || part.tryBetween(index, index).isEmpty()) {
      return Optional.empty();
    }
    Annotations said = readingOf(place.part(), part).annotationsSince(index, summary);
    return Optional.of(
        part.messageAt(index)
            .filter(version -> version.hash().equals(hash))
            .map(version -> said.successorOf(version).orElseGet(() -> said.completed(version)))
            .filter(test)
            .isPresent());
  }

  private ConversationReading readingOf(ConversationId id, ConversationHistory part) {
    int keys = part.parts().stream().mapToInt(it -> part.of(it).keys().size()).sum();
    Kept kept = readings.get(id);
    if (kept == null || kept.keys != keys) {
      kept = new Kept(new ConversationReading(parts.user(), part), keys);
      readings.put(id, kept);
    }
    return kept.reading;
  }
}
