package org.chainmail.relay.shard;

import java.util.List;
import java.util.function.ObjLongConsumer;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.store.Landed;
import org.chainmail.wire.relay.Append;

/** What a node's shards tell whatever wakes phones. Calls come on busy threads, and never wait. */
public interface Happenings {
  Happenings IGNORED = new Happenings() {};

  /** On the leader, once their pushes have left. */
  default void onLanded(List<Landed> landed) {}

  /** What landed lately under another leader, which may have failed before it woke anyone. */
  interface Legacy {
    /** Gives each run and when it landed. Reads the disk. */
    void read(ObjLongConsumer<Landed> taker);
  }

  default void onTookOver(Legacy legacy) {}

  /** Its sender says that this run, which may yet land, is to wake nobody. */
  default void onQuiet(Append run) {}

  default void onWatches(String gateway, List<Presence.Watch> watches) {}

  default void onLinkDown(String gateway) {}
}
