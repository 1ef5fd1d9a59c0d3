package org.chainmail.lab.checker;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.lab.checker.EventIndex.DeviceView;
import org.chainmail.lab.checker.Observation.Alarm;
import org.chainmail.lab.checker.Observation.Shown;

/** The rules on alarms: every lie raises one, and nothing else does. */
final class LieRules {
  private record Position(String conversation, long index) {}

  private LieRules() {}

  static Stream<String> noFalseAlarm(EventIndex ledger) {
    return ledger
        .all(Alarm.class)
        .filter(
            it ->
                isFork(it)
                    || !ledger.isMisled(new DeviceView(it.device(), it.conversation()), it.at()))
        .filter(it -> !namesAFalsePush(ledger, it))
        .map(Observation::toString);
  }

  private static boolean namesAFalsePush(EventIndex ledger, Alarm alarm) {
    return ledger
        .all(Observation.PushedFalsely.class)
        .filter(it -> it.at() <= alarm.at() && it.device().equals(alarm.device()))
        .filter(it -> it.conversation().equals(alarm.conversation()))
        .filter(it -> alarm.detail().contains("node=" + it.node() + ":"))
        .flatMapToLong(it -> LongStream.rangeClosed(it.from(), it.through()))
        .anyMatch(index -> alarm.detail().startsWith("BrokenLink[index=" + index + ","));
  }

  static Stream<String> liesExposed(EventIndex ledger) {
    Set<DeviceView> alarmed = viewsOf(ledger.all(Alarm.class));
    Set<DeviceView> frozen = viewsOf(ledger.all(Alarm.class).filter(LieRules::isFork));
    return Streams.concat(
        ledger
            .all(Observation.Tampered.class)
            .filter(lie -> !alarmed.contains(new DeviceView(lie.device(), lie.conversation())))
            .map(lie -> "no alarm after " + lie),
        onBranches(ledger).stream()
            .filter(view -> !frozen.contains(view))
            .map(view -> view + " is on one branch of a fork, and does not know"));
  }

  /** The views that show a message where another view shows a different one. */
  private static Set<DeviceView> onBranches(EventIndex ledger) {
    SetMultimap<Position, String> hashes = LinkedHashMultimap.create();
    // Only the devices that end as members go on posting heads, and a restore can lose a branch.
    Set<DeviceView> members =
        ledger
            .all(Observation.Described.class)
            .map(it -> new DeviceView(it.device(), it.conversation()))
            .collect(Collectors.toSet());
    List<Shown> kept =
        ledger
            .all(Shown.class)
            .filter(
                it ->
                    members.contains(new DeviceView(it.device(), it.conversation()))
                        && !ledger.isForgotten(it.device(), it.at()))
            .toList();
    kept.forEach(shown -> hashes.put(positionOf(shown), shown.hash()));
    return kept.stream()
        .filter(shown -> hashes.get(positionOf(shown)).size() > 1)
        .map(shown -> new DeviceView(shown.device(), shown.conversation()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static Position positionOf(Shown shown) {
    return new Position(shown.conversation(), shown.index());
  }

  private static Set<DeviceView> viewsOf(Stream<Alarm> alarms) {
    return alarms
        .map(it -> new DeviceView(it.device(), it.conversation()))
        .collect(Collectors.toSet());
  }

  private static boolean isFork(Alarm alarm) {
    return alarm.detail().startsWith("Fork");
  }
}
