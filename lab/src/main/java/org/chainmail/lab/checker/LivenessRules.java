package org.chainmail.lab.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.lab.checker.EventIndex.DeviceView;
import org.chainmail.lab.checker.Observation.Abandoned;
import org.chainmail.lab.checker.Observation.Cancelling;
import org.chainmail.lab.checker.Observation.Healed;
import org.chainmail.lab.checker.Observation.Refused;
import org.chainmail.lab.checker.Observation.Sending;
import org.chainmail.lab.checker.Observation.Shown;

/** The rules that a system which does nothing would break, though it breaks no other. */
final class LivenessRules {
  /** The client's default. An older send may be refused for its age alone. */
  private static final Duration SEND_EXPIRY = Duration.ofMinutes(2);

  private static final Duration CLOCK_LAG = Duration.ofSeconds(1);

  /** A send, a founding or a change of members that is on its device's disk. */
  private record Undertaking(String device, String id, long at) {}

  private LivenessRules() {}

  static Stream<String> settles(EventIndex ledger) {
    if (!ledger.isComplete()) {
      return Stream.of("the record stops before its final reads");
    }
    if (ledger.all(Observation.Saved.class).findAny().isEmpty()) {
      return Stream.of("nothing was ever saved");
    }
    return Streams.concat(
        ledger.pending().stream().map(sending -> "still pending: " + sending),
        ledger.undecided().stream()
            .filter(answer -> !answer.ids().isEmpty())
            .map(answer -> "still pending: " + answer),
        needlessRefusals(ledger),
        ledger
            .all(Abandoned.class)
            .filter(it -> !isBeyondKnowing(ledger, it))
            .map(it -> "given up for no reason: " + it),
        neverToldOfSaving(ledger),
        incompleteViews(ledger),
        ledger.all(Healed.class).flatMap(healed -> overdue(ledger, healed)),
        ledger.all(Healed.class).flatMap(_ -> unannounced(ledger)));
  }

  private static Stream<String> overdue(EventIndex ledger, Healed healed) {
    Stream<Undertaking> sends =
        ledger
            .all(Observation.Queued.class)
            .flatMap(queued -> ledger.send(queued.send()).stream())
            .map(sending -> new Undertaking(sending.device(), sending.send(), sending.at()));
    Stream<Undertaking> changes =
        ledger
            .all(Observation.Changing.class)
            .map(it -> new Undertaking(it.device(), it.id(), it.at()));
    List<Undertaking> owed =
        Stream.concat(sends, changes)
            .filter(it -> !ledger.isRevoked(it.device) && !ledger.isForgotten(it.device, it.at))
            .sorted(Comparator.comparingLong(Undertaking::at))
            .toList();
    // A long queue takes long, so each one's time begins when all before it have their outcomes.
    Map<String, Long> freeAt = new HashMap<>();
    // A joiner first waits for the witness's rounds, which is a recovery of its own.
    Set<DeviceView> joined = new HashSet<>();
    ledger
        .all(Observation.Holds.class)
        .filter(
            it ->
                joined.add(new DeviceView(it.device(), it.conversation())) && it.at() > healed.at())
        .forEach(it -> freeAt.put(it.device(), it.at() + healed.recoveryMillis()));
    Stream.Builder<String> violations = Stream.builder();
    for (Undertaking it : owed) {
      long free = freeAt.getOrDefault(it.device, healed.at() + healed.recoveryMillis());
      long waited = ledger.decidedAt(it.id) - Math.max(it.at, free);
      long pastExpiry = ledger.decidedAt(it.id) - it.at - SEND_EXPIRY.toMillis();
      if (waited > healed.boundMillis()
          && (pastExpiry > healed.boundMillis() || !waitsToExpire(ledger, it))) {
        boolean ended = ledger.wasDecidedBefore(it.id, Long.MAX_VALUE);
        violations.add(
            it + " waited " + (ended ? waited + " ms" : "for ever") + " without a fault");
      }
      freeAt.put(it.device, Math.max(free, ledger.decidedAt(it.id)));
    }
    return violations.build();
  }

  private static boolean waitsToExpire(EventIndex ledger, Undertaking undertaking) {
    Set<String> wards =
        Stream.concat(
                ledger.send(undertaking.id).map(Sending::conversation).stream(),
                ledger
                    .all(Observation.ChangingIn.class)
                    .filter(it -> it.id().equals(undertaking.id))
                    .map(Observation.ChangingIn::conversation))
            .map(ledger::wardOf)
            .collect(toSet());
    return ledger
        .partsThatLeaveOut(ledger.userOf(undertaking.device))
        .map(ledger::wardOf)
        .anyMatch(wards::contains);
  }

  /**
   * A crash can lose a listener's call for what was saved by then, a liar can refuse a joiner's
   * history, and a shared PC skips it.
   */
  private static Stream<String> unannounced(EventIndex ledger) {
    ListMultimap<String, Long> openings = ArrayListMultimap.create();
    ledger.all(Observation.Opened.class).forEach(it -> openings.put(it.device(), it.at()));
    SetMultimap<DeviceView, Long> heard = HashMultimap.create();
    for (Observation event : ledger.events()) {
      if (event instanceof Shown it && it.live()) {
        heard.put(new DeviceView(it.device(), it.conversation()), it.index());
      } else if (event instanceof Observation.Unlocked it) {
        heard.put(new DeviceView(it.device(), it.conversation()), it.index());
      } else if (event instanceof Observation.Locked it
          && ledger.chain(it.conversation()).isErased(it.index())) {
        heard.put(new DeviceView(it.device(), it.conversation()), it.index());
      }
    }
    Set<String> signIns =
        ledger.all(Observation.SignedIn.class).map(Observation.SignedIn::device).collect(toSet());
    Set<DeviceView> refusedHistory =
        ledger
            .all(Observation.Holds.class)
            .map(it -> new DeviceView(it.device(), it.conversation()))
            .filter(
                view -> ledger.wasMisled(view, Long.MAX_VALUE) || signIns.contains(view.device()))
            .collect(toSet());
    return ledger.finalViews().stream()
        .filter(view -> !refusedHistory.contains(view))
        .flatMap(
            view -> {
              FinalChain chain = ledger.chain(view.conversation());
              List<Long> opened = openings.get(view.device());
              long beforeCrash =
                  opened.size() > 1 ? ledger.newestBy(view.conversation(), opened.getLast()) : -1;
              return chain.messagesSinceAdmission(ledger.userOf(view.device())).stream()
                  .filter(index -> index > beforeCrash)
                  .filter(index -> !heard.containsEntry(view, index))
                  .filter(index -> !lostKeys(ledger, view).test(index))
                  .limit(1)
                  .map(index -> "%s never told its listener of message %d".formatted(view, index));
            });
  }

  private static Stream<String> needlessRefusals(EventIndex ledger) {
    Set<String> cancelled = ledger.all(Cancelling.class).map(Cancelling::send).collect(toSet());
    return ledger
        .all(Refused.class)
        .filter(
            refused ->
                ledger
                    .send(refused.send())
                    .filter(s -> hasCause(ledger, cancelled, s, refused))
                    .isEmpty())
        .map(refused -> "refused for no reason: " + refused);
  }

  /**
   * A device cannot know what a restore lost of what had left it, or what a liar did with a
   * founding. A copy cannot know what the original sent, once that is lost or erased.
   */
  private static boolean isBeyondKnowing(EventIndex ledger, Abandoned abandoned) {
    Predicate<String> isClosed =
        part -> ledger.closedAt(part).filter(at -> at <= abandoned.at()).isPresent();
    if (ledger.leftFor(abandoned.id()).stream().anyMatch(isClosed)) {
      return true;
    }
    Sending sending = ledger.send(abandoned.id()).orElse(null);
    if (sending == null) {
      return (abandoned.founding() && wasMisledAbout(ledger, abandoned))
          || (ledger.has(Observation.ShardRestored.class) && isCopiedChange(ledger, abandoned));
    }
    return ledger.mayBeCopied(sending.device(), sending.at(), abandoned.at())
        && (isClosed.test(sending.conversation())
            || ledger
                .all(Observation.Erased.class)
                .anyMatch(
                    it ->
                        it.conversation().equals(sending.conversation())
                            && it.index() > sending.seen()));
  }

  private static boolean wasMisledAbout(EventIndex ledger, Abandoned founding) {
    return ledger.leftFor(founding.id()).stream()
        .anyMatch(id -> ledger.wasMisled(new DeviceView(founding.device(), id), founding.at()));
  }

  private static boolean isCopiedChange(EventIndex ledger, Abandoned abandoned) {
    return ledger
        .all(Observation.Changing.class)
        .filter(change -> change.id().equals(abandoned.id()))
        .anyMatch(change -> ledger.mayBeCopied(change.device(), change.at(), abandoned.at()));
  }

  /** An abandoned send that is handed back must turn out saved, unless its device cannot tell. */
  private static Stream<String> neverToldOfSaving(EventIndex ledger) {
    Set<String> saved =
        ledger.all(Observation.Saved.class).map(Observation.Saved::send).collect(toSet());
    return ledger
        .all(Abandoned.class)
        .filter(
            it ->
                !saved.contains(it.id())
                    && !ledger.isRevoked(it.device())
                    && !ledger.wasRestored(it.device()))
        .filter(
            it ->
                ledger
                    .landing(it.id())
                    .filter(
                        place -> place.index() <= ledger.chain(place.conversation()).headIndex())
                    .isPresent())
        .map(it -> "handed back, and still unknown: " + it);
  }

  /** Whether the record bears out the reason that the device gave. */
  private static boolean hasCause(
      EventIndex ledger, Set<String> cancelled, Sending sending, Refused refused) {
    return switch (refused.reason()) {
      case "CANCELLED" -> cancelled.contains(sending.send());
      case "EXPIRED" -> hasExpired(ledger, sending, refused.at());
      case "EARLIER_SEND_VOIDED" ->
          inFlightAhead(ledger, sending)
              .anyMatch(s -> cancelled.contains(s.send()) || hasExpired(ledger, s, refused.at()));
      case "POSITION_TAKEN" -> sending.strict() && wasOvertaken(ledger, sending, refused.at());
      case "CORRECTED_SINCE" -> new Versions(ledger, sending).changedUnseen(refused.at());
      case "SUPERSEDED" -> ledger.mayBeCopied(sending.device(), sending.at(), refused.at());
      case "NOT_A_MEMBER" -> wasOut(ledger, sending, refused.at());
      case "RESTORED" -> ledger.hasRivalSuccessors(sending.conversation());
      case "SIGNED_IN_ELSEWHERE" -> hasLaterSignIn(ledger, sending.device());
      case "OVER_BUDGET" -> ledger.wasLiedTo(sending.device(), sending.at(), refused.at());
      case "DEVICE_REVOKED" -> ledger.isRevoked(sending.device());
      default -> false;
    };
  }

  /** A restore may have lost the entry, or have moved the send behind a successor's. */
  private static boolean wasOvertaken(EventIndex ledger, Sending sending, long by) {
    return ledger
        .partsFrom(sending.conversation())
        .anyMatch(part -> ledger.newestBy(part, by) > lastSeen(sending, part));
  }

  /** At some entry from the last that its author had read until the refusal. */
  private static boolean wasOut(EventIndex ledger, Sending sending, long by) {
    String user = ledger.userOf(sending.device());
    return ledger
        .partsFrom(sending.conversation())
        .anyMatch(
            part ->
                LongStream.rangeClosed(lastSeen(sending, part), ledger.newestBy(part, by))
                    .anyMatch(index -> isOut(ledger, user, part, index)));
  }

  /** Past the end of a closed chain, an addition may be lost for good and a removal may not. */
  private static boolean isOut(EventIndex ledger, String user, String part, long index) {
    FinalChain chain = ledger.chain(part);
    if (index <= chain.headIndex()) {
      return !chain.isMember(user, index);
    }
    List<Observation.Cut> lost = ledger.lostChanges(part).toList();
    boolean wasSeated =
        chain.isMember(user, index)
            || lost.stream().anyMatch(it -> it.index() == 0 && it.added().contains(user));
    return !wasSeated
        || lost.stream().anyMatch(it -> it.index() == index && it.removed().contains(user));
  }

  private static long lastSeen(Sending sending, String part) {
    return part.equals(sending.conversation()) ? sending.seen() : 0;
  }

  private static boolean hasLaterSignIn(EventIndex ledger, String device) {
    List<Observation.SignedIn> since =
        ledger
            .all(Observation.SignedIn.class)
            .dropWhile(it -> !it.device().equals(device))
            .toList();
    return since.stream().skip(1).anyMatch(it -> it.spareKey().equals(since.getFirst().spareKey()));
  }

  /** A send ages by its device's wall clock, the only one that outlasts a restart. */
  private static boolean hasExpired(EventIndex ledger, Sending sending, long at) {
    long gainedMillis =
        ledger
            .all(Observation.ClockSet.class)
            .filter(set -> set.devices().contains(sending.device()))
            .filter(set -> sending.at() - CLOCK_LAG.toMillis() <= set.at() && set.at() <= at)
            .mapToLong(set -> Math.max(0, set.jumpMillis()))
            .sum();
    return at - sending.at() + gainedMillis >= SEND_EXPIRY.toMillis()
        || startedBeforeItWasWritten(ledger, sending, at);
  }

  /** By its own clock. The program then cannot tell how long the send has waited. */
  private static boolean startedBeforeItWasWritten(EventIndex ledger, Sending sending, long by) {
    return ledger
        .all(Observation.Opened.class)
        .filter(
            it -> it.device().equals(sending.device()) && sending.at() < it.at() && it.at() <= by)
        .anyMatch(
            start ->
                start.at()
                        + ledger
                            .all(Observation.ClockSet.class)
                            .filter(set -> set.devices().contains(sending.device()))
                            .filter(set -> sending.at() < set.at() && set.at() <= start.at())
                            .mapToLong(Observation.ClockSet::jumpMillis)
                            .sum()
                    < sending.at());
  }

  /** The device's earlier sends there that were undecided. A restore may undo any decision. */
  private static Stream<Sending> inFlightAhead(EventIndex ledger, Sending sending) {
    boolean restored = ledger.wasRestored(sending.device());
    return ledger.sends().stream()
        .takeWhile(earlier -> !earlier.equals(sending))
        .filter(earlier -> earlier.device().equals(sending.device()))
        .filter(
            earlier ->
                ledger.wardOf(earlier.conversation()).equals(ledger.wardOf(sending.conversation())))
        .filter(earlier -> restored || !ledger.wasDecidedBefore(earlier.send(), sending.at()));
  }

  private static Stream<String> incompleteViews(EventIndex ledger) {
    Map<DeviceView, Set<Long>> stored =
        ledger
            .all(Shown.class)
            .filter(shown -> !shown.live())
            .collect(
                groupingBy(
                    shown -> new DeviceView(shown.device(), shown.conversation()),
                    mapping(Shown::index, toSet())));
    return ledger.finalViews().stream()
        .flatMap(
            view -> {
              List<Long> lacking =
                  ledger.chain(view.conversation()).messagesBetween(-1, Long.MAX_VALUE);
              lacking.removeAll(stored.getOrDefault(view, Set.of()));
              lacking.removeIf(ledger.chain(view.conversation())::isErased);
              if (!lacking.isEmpty()) {
                lacking.removeIf(lostKeys(ledger, view)::test);
              }
              return lacking.stream()
                  .limit(1)
                  .map(i -> "%s lacks %d messages, from %d".formatted(view, lacking.size(), i));
            });
  }

  /**
   * A restore loses keys too, and only a member who has one can give it again. The device must
   * still show that there is a message which it cannot read.
   */
  private static LongPredicate lostKeys(EventIndex ledger, DeviceView view) {
    String conversation = view.conversation();
    if (ledger.closedAt(conversation).isEmpty()) {
      return _ -> false;
    }
    Set<Long> readable =
        ledger
            .all(Shown.class)
            .filter(it -> it.conversation().equals(conversation))
            .filter(
                it -> !ledger.isRevoked(it.device()) && !ledger.isForgotten(it.device(), it.at()))
            .filter(
                it ->
                    ledger.chain(conversation).isMember(ledger.userOf(it.device()), Long.MAX_VALUE))
            .map(Shown::index)
            .collect(toSet());
    Set<Long> locked =
        ledger
            .all(Observation.Locked.class)
            .filter(it -> view.equals(new DeviceView(it.device(), it.conversation())))
            .map(Observation.Locked::index)
            .collect(toSet());
    return index -> locked.contains(index) && !readable.contains(index);
  }
}
