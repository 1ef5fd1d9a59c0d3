package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.relay.Wrap;

/** Gathers the entries that land in one transaction into as few pushes as it can. */
final class Deliveries {
  private static final class Delivery {
    final Head previous;
    final List<ByteString> entries = new ArrayList<>(1);
    final List<Wrap> wraps = new ArrayList<>(0);
    long bytes;
    ChainState state;
    List<UserId> removed = List.of();

    Delivery(Head previous, ChainState state) {
      this.previous = previous;
      this.state = state;
    }

    boolean canTakeEntryAfter(Head head) {
      return state.head().index() == head.index() && removed.isEmpty() && bytes < Limits.BODY_BYTES;
    }
  }

  private final List<Delivery> all = new ArrayList<>();
  private final Map<ConversationId, Delivery> last = new HashMap<>();

  /** For the entry at one place of a run, and the members whom it removes. */
  void add(JudgedRun run, int place, List<UserId> removed) {
    List<Verdict.Extends> steps = run.fits().steps();
    Head previous = place == 0 ? run.fits().previous() : steps.get(place - 1).state().head();
    ChainState state = steps.get(place).state();
    Delivery delivery = last.get(state.conversation());
    if (delivery == null || !delivery.canTakeEntryAfter(previous)) {
      delivery = new Delivery(previous, state);
      all.add(delivery);
      last.put(state.conversation(), delivery);
    }
    delivery.entries.add(run.frame().getEntries(place));
    delivery.bytes += run.frame().getEntries(place).size();
    delivery.state = state;
    delivery.removed = removed;
    if (run.frame().getPushWraps() && run.entries().get(place).header().kind() == Kind.EPOCH) {
      delivery.wraps.addAll(run.frame().getWrapsList());
    }
  }

  void drainTo(List<Landed> landed) {
    all.forEach(
        each ->
            landed.add(
                new Landed(each.previous, each.entries, each.state, each.removed, each.wraps)));
  }
}
