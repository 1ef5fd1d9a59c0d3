package org.chainmail.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.protocol.ConversationId;

/**
 * Which conversations continue which. Anyone can cite a predecessor, so a citation counts only if
 * that conversation has stopped, and one of its admins made it.
 */
final class Successors {
  private final Device device;
  private final Map<ConversationId, Summary> predecessors = new HashMap<>();
  private final Map<ConversationId, List<Summary>> successors = new HashMap<>();

  Successors(Device device, List<Summary> all) {
    this.device = device;
    Map<ConversationId, Summary> stopped = new HashMap<>();
    all.stream().filter(Successors::isStopped).forEach(old -> stopped.put(old.id(), old));
    for (Summary next : all) {
      Summary old = next.predecessor().map(cited -> stopped.get(cited.conversation())).orElse(null);
      if (old != null && isFoundedByAdmin(next, old)) {
        predecessors.put(next.id(), old);
        successors.computeIfAbsent(old.id(), _ -> new ArrayList<>()).add(next);
      }
    }
  }

  static boolean isStopped(Summary summary) {
    return summary.status().isStopped();
  }

  List<Summary> of(Summary old) {
    return successors.getOrDefault(old.id(), List.of());
  }

  Optional<Summary> predecessorOf(Summary next) {
    return Optional.ofNullable(predecessors.get(next.id()));
  }

  private boolean isFoundedByAdmin(Summary next, Summary old) {
    return next.oldest() == 0
        && device.conversation(next.id()).entries(0, 1).join().stream()
            .anyMatch(founding -> old.isAdmin(founding.entry().sender().subject()));
  }
}
