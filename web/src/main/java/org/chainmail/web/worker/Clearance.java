package org.chainmail.web.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.client.Notice;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.View;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Merkle;

/**
 * Makes room in a full store, before the device is opened on it. A long conversation loses its
 * older half, and is then as if the device had joined it there: what is read back must link to what
 * was kept.
 */
record Clearance(BrowserStore store) {
  private static final String NOTICE = "room";

  /** A joiner has these too, since the first entries' bases lie before its checkpoint. */
  private static final int LEAD_IN = 32;

  /** Each commit must fit in the room that was held in reserve. */
  private static final int DROPPED_AT_ONCE = 256;

  void makeRoom() {
    List<View> views =
        store.conversations().stream().map(store::view).filter(Objects::nonNull).toList();
    // The relay may have lost what came before a restore or a fork.
    Set<ConversationId> continued =
        views.stream()
            .flatMap(view -> view.origin().predecessor().stream())
            .map(Control.Predecessor::conversation)
            .collect(Collectors.toSet());
    List<Integer> restored = KnownDecrees.restoredShards(store);
    boolean dropped = false;
    for (View view : views) {
      if (isSettled(view)
          && !continued.contains(view.id())
          && !restored.contains(view.id().shard())) {
        dropped |= dropOlderHalf(view);
      }
    }
    if (dropped && Notices.in(store).stream().noneMatch(it -> it.id().equals(NOTICE))) {
      String text =
          "This browser was running out of room, so older messages were taken off it. They are fetched again when you go back to them.";
      Notices.add(
          store, new Notice(NOTICE, Notice.Kind.MADE_ROOM, text, System.currentTimeMillis()));
      store.commit();
    }
  }

  /** Otherwise old entries may yet be needed, as evidence or to prove a key. */
  private boolean isSettled(View view) {
    return !view.isUnfinished()
        && view.standing().alarms().isEmpty()
        && view.keyring().unproved().isEmpty()
        && store.pending(view.id(), 1).isEmpty();
  }

  private boolean dropOlderHalf(View view) {
    Origin origin = view.origin();
    long head = view.head().index();
    long middle = Math.min((origin.oldest() + head) / 2, head - Limits.CHECKPOINT_INTERVAL);
    long size = ChainState.checkpointIndex(Math.max(0, middle)) + 1;
    long oldest = size - LEAD_IN;
    if (oldest <= origin.oldest()) {
      return false;
    }
    Frontier joined = size > origin.joined().size() ? frontierOf(view, size) : origin.joined();
    store.put(view.with(new Origin(joined, oldest, origin.signers(), origin.predecessor())));
    for (long from = origin.oldest(); from < oldest; from += DROPPED_AT_ONCE) {
      store.dropEntries(view.id(), Math.min(from + DROPPED_AT_ONCE, oldest) - 1);
    }
    return true;
  }

  private Frontier frontierOf(View view, long size) {
    Merkle.Subtrees tree =
        view.origin()
            .joined()
            .followedBy(
                Merkle.Subtrees.of(index -> Objects.requireNonNull(store.link(view.id(), index))));
    List<Hash> peaks = new ArrayList<>();
    for (int level = Long.SIZE - 1; level >= 0; level--) {
      if ((size >> level & 1) == 1) {
        peaks.add(tree.root(level, size >> level << level));
      }
    }
    return new Frontier(size, List.copyOf(peaks));
  }
}
