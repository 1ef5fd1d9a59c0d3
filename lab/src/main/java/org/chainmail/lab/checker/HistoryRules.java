package org.chainmail.lab.checker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.chainmail.lab.checker.EventIndex.DeviceView;
import org.chainmail.lab.checker.Observation.Claim;
import org.chainmail.lab.checker.Observation.CutOff;
import org.chainmail.lab.checker.Observation.Described;
import org.chainmail.lab.checker.Observation.Opened;
import org.chainmail.lab.checker.Observation.Read;
import org.chainmail.lab.checker.Observation.Receipted;
import org.chainmail.lab.checker.Observation.Restored;
import org.chainmail.lab.checker.Observation.Shown;

/** The rules on chains: all agree, none shrinks, and only a majority extends one. */
final class HistoryRules {
  private record Position(String conversation, long index) {
    static Position of(Claim claim) {
      return new Position(claim.conversation(), claim.index());
    }
  }

  private HistoryRules() {}

  static Stream<String> savedStays(EventIndex ledger) {
    // Without the final reads, an entry that the record lacks may only be out of reach.
    boolean complete = ledger.isComplete();
    Set<Position> reported = new HashSet<>();
    return ledger
        .all(Claim.class)
        .filter(
            claim -> complete || claim.index() <= ledger.chain(claim.conversation()).headIndex())
        .filter(claim -> !claim.hash().equals(finalHash(ledger, claim)))
        .filter(claim -> !isLostForGood(ledger, claim))
        .filter(claim -> reported.add(Position.of(claim)))
        .map(claim -> "the relay ends with " + finalHash(ledger, claim) + " in place of " + claim);
  }

  /** A restore loses an entry unless some device that has verified it can still hand it back. */
  private static boolean isLostForGood(EventIndex ledger, Claim claim) {
    if (ledger.closedAt(claim.conversation()).isEmpty()
        || claim.index() <= ledger.chain(claim.conversation()).headIndex()) {
      return false;
    }
    String holder =
        switch (claim) {
          case Observation.Saved it ->
              ledger.send(it.send()).map(Observation.Sending::device).orElse(null);
          case Shown it -> it.device();
          case Observation.Locked it -> it.device();
          case Observation.Remarked it -> it.device();
          case Read it -> it.device();
          case Receipted _, Observation.Held _ -> null;
        };
    return holder == null || ledger.isRevoked(holder) || ledger.isForgotten(holder, claim.at());
  }

  /**
   * What a device shows must follow from the chains, and not from the order in which it met them.
   */
  static Stream<String> sameView(EventIndex ledger) {
    Map<DeviceView, Map<Long, String>> shown = new LinkedHashMap<>();
    ledger.finalViews().forEach(view -> shown.put(view, new HashMap<>()));
    ledger
        .lastReading()
        .flatMap(event -> event instanceof Shown it && !it.live() ? Stream.of(it) : Stream.empty())
        .filter(it -> !ledger.chain(it.conversation()).isErased(it.index()))
        .forEach(
            it ->
                shown
                    .getOrDefault(viewOf(it), new HashMap<>())
                    .putIfAbsent(it.index(), it.send() + (it.crossed() ? ", crossed" : "")));
    Map<String, DeviceView> first = new HashMap<>();
    Stream.Builder<String> violations = Stream.builder();
    shown.forEach(
        (view, messages) -> {
          DeviceView other = first.computeIfAbsent(view.conversation(), _ -> view);
          var difference = Maps.difference(shown.getOrDefault(other, Map.of()), messages);
          if (!difference.areEqual()) {
            violations.add("%s and %s are %s".formatted(other, view, difference));
          }
        });
    return violations.build();
  }

  private static String finalHash(EventIndex ledger, Claim claim) {
    return ledger
        .chain(claim.conversation())
        .at(claim.index())
        .map(Observation.Held::hash)
        .orElse("nothing");
  }

  static Stream<String> oneHistory(EventIndex ledger) {
    Map<Position, Claim> first = new HashMap<>();
    Map<Position, String> conflicts = new LinkedHashMap<>();
    for (Claim claim : ledger.all(Claim.class).toList()) {
      Claim earlier = first.putIfAbsent(Position.of(claim), claim);
      if (earlier != null && !earlier.hash().equals(claim.hash())) {
        conflicts.putIfAbsent(Position.of(claim), earlier + " conflicts with " + claim);
      }
    }
    return Stream.concat(conflicts.values().stream(), describedApart(ledger));
  }

  private static Stream<String> describedApart(EventIndex ledger) {
    Map<Position, Described> first = new HashMap<>();
    Stream.Builder<String> conflicts = Stream.builder();
    for (Described it : ledger.all(Described.class).toList()) {
      Described earlier = first.putIfAbsent(new Position(it.conversation(), it.index()), it);
      if (earlier != null && !earlier.description().equals(it.description())) {
        conflicts.add(earlier + " conflicts with " + it);
      }
    }
    return conflicts.build();
  }

  /** Holds across crashes, since a view is durable. Only a restored folder may start lower. */
  static Stream<String> onlyExtends(EventIndex ledger) {
    Stream.Builder<String> violations = Stream.builder();
    Map<DeviceView, Claim> furthest = new HashMap<>();
    for (Observation event : ledger.events()) {
      switch (event) {
        case Restored restored ->
            furthest.keySet().removeIf(view -> view.device().equals(restored.device()));
        case Shown shown ->
            furthest.merge(viewOf(shown), shown, (a, b) -> a.index() >= b.index() ? a : b);
        case Read read -> {
          Claim before = furthest.put(new DeviceView(read.device(), read.conversation()), read);
          if (before != null && read.index() < before.index()) {
            violations.add(read + " came after " + before);
          }
        }
        default -> {}
      }
    }
    forEachLiveStep(
        ledger,
        (before, next) -> {
          if (next.index() <= before.index()) {
            violations.add(next + " came after " + before);
          }
        });
    return violations.build();
  }

  /**
   * A lying relay may withhold the newest entries, a restored one lacks them, and a former member
   * is not owed them.
   */
  static Stream<String> catchesUp(EventIndex ledger) {
    List<Receipted> receipts = ledger.all(Receipted.class).toList();
    return ledger
        .all(Observation.CaughtUp.class)
        .filter(read -> !ledger.wasLiedTo(read.device(), read.began(), read.at()))
        .filter(
            read -> ledger.closedAt(read.conversation()).filter(at -> at <= read.at()).isEmpty())
        .flatMap(
            read ->
                receipts.stream()
                    .filter(it -> it.at() < read.began() && it.index() > read.index())
                    .filter(it -> it.conversation().equals(read.conversation()))
                    .filter(it -> !isHiddenByAFork(ledger, read, it))
                    .filter(
                        it ->
                            ledger
                                .chain(read.conversation())
                                .isMemberFrom(ledger.userOf(read.device()), it.index()))
                    .limit(1)
                    .map(earlier -> read + " lacks " + earlier));
  }

  /** The relay's copy lacks what the original has saved since it was made. */
  private static boolean isHiddenByAFork(
      EventIndex ledger, Observation.CaughtUp read, Receipted saved) {
    return ledger.all(Observation.Healed.class).noneMatch(it -> it.at() < read.began())
        && ledger
            .all(Observation.Forked.class)
            .anyMatch(it -> it.at() <= saved.at() && it.devices().contains(read.device()));
  }

  static Stream<String> noGaps(EventIndex ledger) {
    SetMultimap<DeviceView, Long> locked = HashMultimap.create();
    ledger
        .all(Observation.Locked.class)
        .forEach(
            each -> locked.put(new DeviceView(each.device(), each.conversation()), each.index()));
    Stream.Builder<String> violations = Stream.builder();
    forEachLiveStep(
        ledger,
        (before, next) -> {
          FinalChain chain = ledger.chain(next.conversation());
          String user = ledger.userOf(next.device());
          chain.messagesBetween(before.index(), next.index()).stream()
              .filter(skipped -> chain.isMember(user, skipped))
              .filter(skipped -> !locked.containsEntry(viewOf(next), skipped))
              .findFirst()
              .ifPresent(skipped -> violations.add("message " + skipped + " skipped by " + next));
        });
    return violations.build();
  }

  /** Visits each two messages that arrived in a row in one view, with no restart between them. */
  private static void forEachLiveStep(EventIndex ledger, BiConsumer<Shown, Shown> step) {
    Map<DeviceView, Shown> last = new HashMap<>();
    for (Observation event : ledger.events()) {
      if (event instanceof Opened opened) {
        last.keySet().removeIf(view -> view.device().equals(opened.device()));
      } else if (event instanceof Shown shown && shown.live()) {
        Shown before = last.put(viewOf(shown), shown);
        if (before != null) {
          step.accept(before, shown);
        }
      }
    }
  }

  /**
   * A node that is cut off may still repeat what a majority saved earlier. It may not vouch for a
   * send that began after the cut.
   */
  static Stream<String> noMinority(EventIndex ledger) {
    return ledger
        .all(CutOff.class)
        .flatMap(
            cut -> {
              Map<String, Long> firstNew = ledger.firstIndexSentAfter(cut.at());
              return ledger
                  .all(Receipted.class)
                  .filter(receipt -> receipt.at() < cut.until())
                  .filter(receipt -> cut.nodes().contains(receipt.node()))
                  .filter(r -> r.index() >= firstNew.getOrDefault(r.conversation(), Long.MAX_VALUE))
                  .limit(1)
                  .map(receipt -> receipt + " covers a send that began during " + cut);
            });
  }

  private static DeviceView viewOf(Shown shown) {
    return new DeviceView(shown.device(), shown.conversation());
  }
}
