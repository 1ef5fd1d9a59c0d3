package org.chainmail.lab.checker;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.lab.checker.EventIndex.DeviceView;
import org.chainmail.lab.checker.Observation.Claim;
import org.chainmail.lab.checker.Observation.Refused;
import org.chainmail.lab.checker.Observation.Saved;
import org.chainmail.lab.checker.Observation.Sending;
import org.chainmail.lab.checker.Observation.Shown;

/** The rules that compare what was sent with what landed. */
final class SendRules {
  private SendRules() {}

  static Stream<String> exactlyOnce(EventIndex ledger) {
    Map<String, String> violations = new LinkedHashMap<>();
    for (Observation event : ledger.events()) {
      switch (event) {
        case Saved saved -> landsAgain(ledger, saved.send(), saved, violations);
        case Shown shown -> landsAgain(ledger, shown.send(), shown, violations);
        case Refused refused ->
            ledger
                .landing(refused.send())
                .ifPresent(at -> violations.putIfAbsent(refused.send(), refused + " but " + at));
        default -> {}
      }
    }
    return violations.values().stream();
  }

  private static void landsAgain(
      EventIndex ledger, String send, Claim claim, Map<String, String> violations) {
    ledger
        .landing(send)
        .filter(f -> f.index() != claim.index() || !f.conversation().equals(claim.conversation()))
        .ifPresent(first -> violations.putIfAbsent(send, first + " and again " + claim));
  }

  static Stream<String> senderOrder(EventIndex ledger) {
    Stream.Builder<String> violations = Stream.builder();
    Map<DeviceView, Claim> last = new HashMap<>();
    for (Sending sending : ledger.sends()) {
      // A restored device cannot order its new sends after ones that it no longer knows of.
      if (ledger.isForgotten(sending)) {
        continue;
      }
      ledger
          .landing(sending.send())
          .ifPresent(
              landing -> {
                Claim before =
                    last.put(new DeviceView(sending.device(), sending.conversation()), landing);
                if (before != null && landing.index() < before.index()) {
                  violations.add(landing + " overtook " + before);
                }
              });
    }
    return violations.build();
  }

  static Stream<String> unaltered(EventIndex ledger) {
    return ledger
        .all(Shown.class)
        .filter(shown -> ledger.send(shown.send()).filter(s -> matches(ledger, s, shown)).isEmpty())
        .map(shown -> "nobody sent this: " + shown);
  }

  private static boolean matches(EventIndex ledger, Sending sending, Shown shown) {
    return sending.digest().equals(shown.digest())
        && sending.conversation().equals(shown.conversation())
        && ledger.userOf(sending.device()).equals(shown.sender());
  }

  static Stream<String> crossed(EventIndex ledger) {
    Map<String, NavigableMap<Long, String>> authors = new HashMap<>();
    ledger
        .all(Shown.class)
        .forEach(s -> authorsIn(authors, s.conversation()).put(s.index(), s.sender()));
    Map<String, String> violations = new LinkedHashMap<>();
    Map<DeviceView, Long> heldFrom = new HashMap<>();
    for (Observation event : ledger.events()) {
      if (event instanceof Observation.Holds holds) {
        heldFrom.put(new DeviceView(holds.device(), holds.conversation()), holds.from());
      } else if (event instanceof Shown shown) {
        // A device cannot mark a message for crossing one that it has never had.
        NavigableMap<Long, String> known = authorsIn(authors, shown.conversation());
        long from = heldFrom.getOrDefault(new DeviceView(shown.device(), shown.conversation()), 0L);
        ledger
            .send(shown.send())
            .flatMap(
                s ->
                    crossingFault(s, shown, known, from)
                        .or(() -> needlessMark(ledger, s, shown, known)))
            .ifPresent(fault -> violations.putIfAbsent(shown.send(), fault + ": " + shown));
      }
    }
    return violations.values().stream();
  }

  private static NavigableMap<Long, String> authorsIn(
      Map<String, NavigableMap<Long, String>> authors, String conversation) {
    return authors.computeIfAbsent(conversation, _ -> new TreeMap<>());
  }

  /** Only where every entry in between is known to be something else than another's message. */
  private static Optional<String> needlessMark(
      EventIndex ledger, Sending sending, Shown shown, NavigableMap<Long, String> authors) {
    FinalChain chain = ledger.chain(shown.conversation());
    boolean needless =
        shown.crossed()
            && shown.index() <= chain.headIndex()
            && LongStream.range(sending.seen() + 1, shown.index())
                .filter(index -> chain.at(index).orElseThrow().message())
                .allMatch(index -> shown.sender().equals(authors.get(index)));
    return needless ? Optional.of("marked as crossed for no reason") : Optional.empty();
  }

  private static Optional<String> crossingFault(
      Sending sending, Shown shown, NavigableMap<Long, String> authors, long heldFrom) {
    if (shown.index() <= sending.seen()) {
      return Optional.of("placed ahead of entry " + sending.seen() + ", which its author had read");
    }
    Collection<String> between =
        authors.subMap(sending.seen(), false, shown.index(), false).values();
    if (sending.strict() && !between.isEmpty()) {
      return Optional.of("a strict send was not placed straight after " + sending.seen());
    }
    boolean missedOthers =
        authors.subMap(Math.max(sending.seen() + 1, heldFrom), shown.index()).values().stream()
            .anyMatch(author -> !author.equals(shown.sender()));
    return missedOthers && !shown.crossed()
        ? Optional.of("not marked as crossed, though written at " + sending.seen())
        : Optional.empty();
  }
}
