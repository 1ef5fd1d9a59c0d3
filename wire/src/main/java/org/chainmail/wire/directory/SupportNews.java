package org.chainmail.wire.directory;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.DeviceSupport;

/**
 * The levels that a node's devices support, and which of them the authority has yet to hear.
 * Thread-safe.
 */
final class SupportNews {
  private final Map<Hash, Level> known = new HashMap<>();
  private final Set<Hash> untold = new HashSet<>();

  synchronized void note(Hash device, Level highest) {
    if (known.getOrDefault(device, Level.ONE).isBelow(highest)) {
      known.put(device, highest);
      untold.add(device);
    }
  }

  /** The authority may have been restored, or have run a release that kept none of it. */
  synchronized void repeatAll() {
    untold.addAll(known.keySet());
  }

  synchronized List<DeviceSupport> take(int most) {
    List<DeviceSupport> news = new ArrayList<>();
    for (Hash device : Iterables.limit(Iterables.consumingIterable(untold), most)) {
      news.add(
          DeviceSupport.newBuilder()
              .setDevice(Protos.bytes(device))
              .setLevel(known.getOrDefault(device, Level.ONE).number())
              .build());
    }
    return news;
  }
}
