package org.chainmail.device.content;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;

/** Finds conversations by their title, or the start of their id. */
public final class NameSearch {
  /** Shorter starts of an id say little more than its shard. */
  private static final int SHORTEST_PREFIX = 8;

  private NameSearch() {}

  public static List<ConversationId> find(DeviceStore store, String name) {
    Set<ConversationId> found = new HashSet<>();
    for (ConversationId id : store.titledOrSucceeding(name)) {
      View view = store.view(id);
      if (view != null && view.origin().predecessor().isPresent()) {
        found.add(view.origin().predecessor().get().conversation());
        found.add(id);
      } else if (view != null && view.title().equals(name)) {
        found.add(id);
      }
    }
    boolean isPrefix =
        name.length() >= SHORTEST_PREFIX && name.chars().allMatch(HexFormat::isHexDigit);
    return store.conversations().stream()
        .filter(id -> found.contains(id) || (isPrefix && id.toString().startsWith(name)))
        .toList();
  }
}
