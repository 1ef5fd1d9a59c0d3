package org.chainmail.lab.bench.worker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.lab.bench.control.Fates;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Landing;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.workload.Event;
import org.jspecify.annotations.Nullable;

/** Makes this worker's changes of members, and checks that each landed no more than once. */
final class Replacements {
  private record Result(Outcome outcome, long atMicros) {}

  private final WorkerContext stage;
  private final Fleet fleet;
  private final List<Event.Replace> own;
  private final Map<Event.Replace, Result> results = new ConcurrentHashMap<>();

  Replacements(WorkerContext stage, Fleet fleet) {
    this.stage = stage;
    this.fleet = fleet;
    this.own = stage.script.own(Event.Replace.class);
  }

  void begin(Event.Replace change) {
    fleet
        .actor(change.device())
        .with(
            device -> {
              var _ =
                  device
                      .conversation(stage.library.id(change.conversation()))
                      .changeMembers(
                          stage.landings.removedBy(change), stage.landings.addedBy(change))
                      .settled()
                      .thenAccept(outcome -> settle(change, outcome));
            });
  }

  void settle(Event.Replace change, Outcome outcome) {
    long now = stage.clock.nowMicros();
    if (outcome instanceof Outcome.Saved saved) {
      stage.landings.noteSaved(change, saved.index(), now);
    }
    noteOpenEpochs(change);
    results.put(change, new Result(outcome, now));
  }

  private void noteOpenEpochs(Event.Replace change) {
    stage.epochs.note(fleet.actor(change.device()), change.conversation());
  }

  List<Integer> refused() {
    return own.stream().filter(this::wasRefused).map(Event.Replace::number).toList();
  }

  boolean isFinished() {
    return results.size() == own.size();
  }

  /** Call it once the devices are at rest. */
  void writeTo(Fates.Builder fates, Figures figures) {
    for (Event.Replace change : own) {
      noteOpenEpochs(change);
      Result result = results.get(change);
      if (result == null && !isExcused(change, null)) {
        stage.findings.add(Violation.UNFINISHED_CHANGES, change + " was neither saved nor refused");
      }
      if (!isExcused(change, result) && stage.run.workload().isMeasured(change.atMicros())) {
        figures
            .get(wasRefused(change) ? Figures.MEMBERSHIP_REFUSED : Figures.MEMBERSHIP)
            .record(
                result != null && (wasRefused(change) || result.outcome instanceof Outcome.Saved)
                    ? Latencies.between(change.atMicros(), result.atMicros)
                    : Latencies.INFINITE);
      }
    }
    fates.addAllLandings(stage.landings.known()).addAllEpochs(stage.epochs.all());
  }

  /** Says what became of each change that is owed and was not saved. */
  List<String> describeUnsaved() {
    List<String> lines = new ArrayList<>();
    for (Event.Replace change : own) {
      Result result = results.get(change);
      Outcome outcome = result == null ? Outcome.PENDING : result.outcome;
      if (!(outcome instanceof Outcome.Saved) && !isExcused(change, result)) {
        lines.add(change + " is " + outcome);
      }
    }
    return lines;
  }

  private boolean isExcused(Event.Replace change, @Nullable Result result) {
    Attendance attendance = stage.script.attendance();
    if (result != null && result.outcome.equals(new Outcome.Refused(Refusal.NOT_A_MEMBER))) {
      return !attendance
          .changes(change.conversation(), attendance.owner(change.device()))
          .isEmpty();
    }
    long waitedUntil = result == null ? stage.stopMicros() : result.atMicros;
    return attendance.onlineUntil(change.device(), change.atMicros()) < waitedUntil;
  }

  /**
   * Landings excuse devices from messages, so they are checked too: an index holds one change, and
   * a change stands at one index, or at none if it was refused. Its sender's worker judges each.
   */
  void checkLandings(List<Landing> landings) {
    List<Event.Replace> changes = stage.script.changes();
    SetMultimap<Integer, Long> indexes = HashMultimap.create();
    SetMultimap<List<Long>, Integer> standingAt = HashMultimap.create();
    for (Landing landing : landings) {
      long conversation = changes.get(landing.getChange()).conversation();
      indexes.put(landing.getChange(), landing.getIndex());
      standingAt.put(List.of(conversation, landing.getIndex()), landing.getChange());
    }
    Multiset<Integer> allowed = HashMultiset.create();
    changes.stream()
        .filter(change -> !wasRefused(change))
        .forEach(change -> allowed.add(stage.landings.firstLike(change)));
    for (Event.Replace change : own) {
      int number = stage.landings.firstLike(change);
      Set<Long> found = indexes.get(number);
      long conversation = change.conversation();
      if (found.size() > allowed.count(number)
          || found.stream().anyMatch(at -> standingAt.get(List.of(conversation, at)).size() > 1)) {
        stage.findings.add(
            Violation.ORDER_DISAGREEMENTS,
            "change %d of conversation %d cannot be at %s, where it was seen"
                .formatted(change.number(), conversation, found));
      }
    }
  }

  private boolean wasRefused(Event.Replace change) {
    Result result = results.get(change);
    return result != null && result.outcome instanceof Outcome.Refused;
  }
}
