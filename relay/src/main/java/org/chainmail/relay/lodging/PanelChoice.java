package org.chainmail.relay.lodging;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.wire.directory.ListedWitness;

/** Picks up to three witnesses for a shard, in as many zones as there are. It has no state. */
final class PanelChoice {
  static final int SIZE = 3;

  private PanelChoice() {}

  /**
   * Keeps the present members as far as it can, and never drops more than one that is listed. One
   * that is gone gives way only where that costs the panel no zone.
   */
  static List<String> of(
      int shard, List<String> present, List<ListedWitness> listed, Set<String> gone) {
    Map<String, String> zones = new LinkedHashMap<>();
    for (ListedWitness witness : listed) {
      String address = witness.address().toString();
      zones.put(address, witness.zone().isEmpty() ? address : witness.zone());
    }

    List<String> order = new ArrayList<>(zones.keySet());
    // Conversations are owned by the first witnesses of the list, so the last have time to spare.
    Collections.rotate(order, SIZE + shard);
    order.sort(
        Comparator.<String, Boolean>comparing(gone::contains)
            .thenComparing(it -> !present.contains(it)));
    Set<String> zonesTaken = new HashSet<>();
    List<String> oneOfEachZone =
        order.stream().filter(it -> zonesTaken.add(zones.get(it))).toList();
    // Of three in two zones, two would be lost together, and their shard would stop.
    int size = oneOfEachZone.size() == 2 ? 2 : SIZE;
    List<String> best =
        Stream.concat(oneOfEachZone.stream(), order.stream()).distinct().limit(size).toList();

    List<String> kept = new ArrayList<>(present);
    kept.retainAll(zones.keySet());
    if (kept.size() >= size) {
      present.stream().filter(member -> !best.contains(member)).findFirst().ifPresent(kept::remove);
    }
    return Stream.concat(kept.stream(), best.stream()).distinct().limit(size).toList();
  }
}
