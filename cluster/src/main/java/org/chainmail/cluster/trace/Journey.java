package org.chainmail.cluster.trace;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.cluster.trace.NodeStamps.Stamp;
import org.chainmail.relay.trace.Step;
import org.jspecify.annotations.Nullable;

/** All nodes' stamps of one entry. Of repeats and replays, only the first counts. */
public final class Journey {
  /** A leg that passes over steps: the entry went another way, or a node died with its stamps. */
  public static final String RECOVERY = "a failover or catching up";

  private final Map<Step, Stamp> shared = new EnumMap<>(Step.class);
  private final Map<String, Stamp> reached = new HashMap<>();
  private final Map<Integer, Stamp> written = new HashMap<>();

  public static Map<Long, Journey> join(Collection<NodeStamps> nodes, Predicate<Stamp> wanted) {
    Map<Long, Journey> byKey = new HashMap<>();
    for (NodeStamps node : nodes) {
      node.forEach(
          stamp -> {
            if (wanted.test(stamp)) {
              byKey.computeIfAbsent(stamp.key(), _ -> new Journey()).add(stamp);
            }
          });
    }
    return byKey;
  }

  public void add(Stamp stamp) {
    switch (stamp.step()) {
      case REACHED_GATEWAY -> reached.merge(stamp.node(), stamp, Journey::earlier);
      case WRITTEN -> written.merge(stamp.recipient(), stamp, Journey::earlier);
      default -> shared.merge(stamp.step(), stamp, Journey::earlier);
    }
  }

  static Stamp earlier(Stamp one, Stamp other) {
    return other.micros() < one.micros() ? other : one;
  }

  /** The name of the stage that ends with a step. */
  public static String stageBefore(Step step) {
    return switch (step) {
      case ARRIVED -> "to the gateway";
      case ADMITTED -> "turnstile";
      case FORWARDED -> "checking signatures";
      case REACHED_LEADER -> "to the leader";
      case PROPOSED -> "sequencer";
      case COMMITTED -> "replicating and syncing";
      case APPLIED -> "applying and signing";
      case WITNESSED -> "waiting for witnesses";
      case REACHED_GATEWAY -> "to the recipient's gateway";
      case WRITTEN -> "waiting to be written";
    };
  }

  public @Nullable Stamp writeTo(int recipient) {
    return written.get(recipient);
  }

  /**
   * Adds the legs inside the relay.
   *
   * @param write the recipient's, or null to end with the leader's last stamp
   * @param endMicros when the recipient had the entry, which no leg passes
   */
  public void extend(Passage passage, @Nullable Stamp write, long endMicros) {
    List<Stamp> way = new ArrayList<>(shared.values());
    if (write != null) {
      Optional.ofNullable(reached.get(write.node())).ifPresent(way::add);
      way.add(write);
    }
    Step due = Step.ARRIVED;
    for (Stamp stamp : way) {
      String stage = stamp.step() == due ? stageBefore(stamp.step()) : RECOVERY;
      passage.then(stage, stamp.node(), Math.min(stamp.micros(), endMicros));
      due = stamp.step().next();
    }
  }
}
