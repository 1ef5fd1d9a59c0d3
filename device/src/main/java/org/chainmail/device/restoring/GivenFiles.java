package org.chainmail.device.restoring;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.link.Requests;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.Failure;

/**
 * Notices when a closed shard has gone over to a late backup, and so lost the files that this
 * device handed back. A chunk of a few bytes, the device's id, goes ahead of them and is lost with
 * them, so that no file need be fetched to find out.
 */
record GivenFiles(Hash device, Requests requests, DeviceStore store) {
  private static final String NOTE = "files-handed-back";

  /** Before a file is handed back. {@code then} hears whether the shard has the mark. */
  void mark(ConversationId id, Consumer<Boolean> then) {
    if (marked().contains(id)) {
      then.accept(true);
      return;
    }
    requests.askInBackground(
        id.shard(),
        Chunks.putting(id, device.bytes(), /* draft= */ false),
        reply -> {
          if (reply.hasDone()) {
            save(Sets.union(marked(), Set.of(id)));
          }
          then.accept(reply.hasDone());
        });
  }

  /** Asks each shard for its oldest mark. {@code onLost} hears where files may be missing. */
  void check(Consumer<ConversationId> onLost) {
    marked().stream().map(ConversationId::shard).distinct().forEach(shard -> check(shard, onLost));
  }

  private void check(int shard, Consumer<ConversationId> onLost) {
    ConversationId oldest = markedIn(shard).iterator().next();
    requests.askInBackground(
        shard,
        Chunks.getting(oldest, Hash.digest(device.bytes())),
        reply -> {
          if (reply.getFailure().getReason() == Failure.Reason.NOT_FOUND) {
            Set<ConversationId> lost = markedIn(shard);
            save(Sets.difference(marked(), lost));
            lost.forEach(onLost);
          }
        });
  }

  private Set<ConversationId> markedIn(int shard) {
    return Sets.filter(marked(), id -> id.shard() == shard);
  }

  /** Oldest first. */
  private Set<ConversationId> marked() {
    return ImmutableSet.copyOf(
        store.note(NOTE, in -> in.list(ConversationId::read)).orElse(List.of()));
  }

  private void save(Set<ConversationId> marked) {
    store.putNote(NOTE, new Encoder().list(marked, ConversationId::write).toBytes());
  }
}
