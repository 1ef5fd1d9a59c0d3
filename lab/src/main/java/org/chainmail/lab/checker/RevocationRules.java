package org.chainmail.lab.checker;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rule on what a revoked device wrote. */
final class RevocationRules {
  /** As docs/roster.md gives it. */
  private static final long DATING_MILLIS = 8000;

  private RevocationRules() {}

  static Stream<String> cutOff(EventIndex ledger) {
    Table<String, String, Boolean> marks = TreeBasedTable.create();
    ledger
        .lastReading()
        .filter(Observation.Marked.class::isInstance)
        .map(Observation.Marked.class::cast)
        .forEach(mark -> marks.put(mark.send(), mark.device(), mark.disowned()));
    Set<String> outlawed =
        ledger
            .all(Observation.Outlawed.class)
            .filter(it -> !mayBeVouchedFor(ledger, it) && !mayBeUnderANodesHead(ledger, it))
            .map(Observation.Outlawed::send)
            .collect(Collectors.toSet());
    return marks.rowMap().entrySet().stream()
        .filter(row -> row.getValue().containsValue(false))
        .filter(
            row ->
                (row.getValue().containsValue(true) && canBeSettled(ledger, row.getKey()))
                    || outlawed.contains(row.getKey()))
        .map(row -> "%s is not disowned everywhere: %s".formatted(row.getKey(), row.getValue()));
  }

  /** It came before some node had heard, and that node heard in time to have its head count. */
  private static boolean mayBeUnderANodesHead(EventIndex ledger, Observation.Outlawed outlawed) {
    String device = ledger.send(outlawed.send()).map(Observation.Sending::device).orElse("");
    return ledger
        .all(Observation.Revoked.class)
        .filter(revoked -> revoked.device().equals(device))
        .filter(revoked -> !landedAfter(ledger, outlawed.send(), revoked.at() + DATING_MILLIS))
        .anyMatch(
            revoked ->
                ledger
                    .all(Observation.NodeHeard.class)
                    .filter(it -> it.device().equals(device) && it.at() >= outlawed.at())
                    .anyMatch(it -> it.at() <= revoked.at() + DATING_MILLIS));
  }

  private static boolean landedAfter(EventIndex ledger, String send, long at) {
    Map<String, Long> firstNew = ledger.firstIndexSentAfter(at);
    return ledger.landing(send).stream()
        .anyMatch(it -> it.index() >= firstNew.getOrDefault(it.conversation(), Long.MAX_VALUE));
  }

  /** A member's device that went back to before the send has forgotten the revocation. */
  private static boolean mayBeVouchedFor(EventIndex ledger, Observation.Outlawed outlawed) {
    return ledger.landing(outlawed.send()).stream()
        .anyMatch(
            place ->
                ledger
                    .all(Observation.Restored.class)
                    .filter(it -> it.copiedAt() <= outlawed.at() && outlawed.at() <= it.at())
                    .map(it -> ledger.userOf(it.device()))
                    .anyMatch(
                        user -> ledger.chain(place.conversation()).mayRead(user, place.index())));
  }

  /** Members settle a cut-off by entries, and a closed chain takes none. */
  private static boolean canBeSettled(EventIndex ledger, String send) {
    return ledger.landing(send).flatMap(it -> ledger.closedAt(it.conversation())).isEmpty();
  }
}
