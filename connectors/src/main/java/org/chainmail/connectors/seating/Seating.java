package org.chainmail.connectors.seating;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.chainmail.client.Device;

/** Keeps wards in step with a source, as an admin whom their members can see. For one thread. */
public final class Seating {
  private static final int WARDS_AT_ONCE = 64;

  /** To seat again whoever was removed by hand, or lost in a restore. */
  private static final Duration LOOK_AGAIN = Duration.ofMinutes(10);

  private static final Duration RETRY = Duration.ofSeconds(30);

  /** What was done in a ward, and what is left undone. */
  public record Report(WantedWard ward, List<String> deeds, List<String> troubles) {}

  private final Device device;
  private final WardFile file;
  private final Duration patience;
  private final Map<WantedWard, Long> dueAtNanos = new HashMap<>();

  public Seating(Device device, WardFile file, Duration patience) {
    this.device = device;
    this.file = file;
    this.patience = patience;
  }

  /** Sees to those that have changed or are due, and leaves alone any that the source lacks. */
  public List<Report> bringIntoStep(List<WantedWard> wanted) throws IOException {
    long now = System.nanoTime();
    dueAtNanos.keySet().retainAll(Set.copyOf(wanted));
    dueAtNanos.values().removeIf(at -> at - now <= 0);
    if (dueAtNanos.keySet().containsAll(wanted)) {
      return List.of();
    }
    Map<WantedWard, WardFile.Ward> due =
        Maps.filterKeys(file.recordsOf(wanted), it -> !dueAtNanos.containsKey(it));
    file.save(); // First, so that a run which follows a crash repeats the same ids.
    List<Report> reports =
        due.entrySet().stream()
            .gather(
                Gatherers.mapConcurrent(
                    WARDS_AT_ONCE,
                    it -> new WardSeater(device, patience, it.getKey(), it.getValue()).run()))
            .toList();
    file.save();
    reports.forEach(
        it ->
            dueAtNanos.put(it.ward, now + (it.troubles.isEmpty() ? LOOK_AGAIN : RETRY).toNanos()));
    return reports;
  }
}
