package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Alarm;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.evidence.Evidence;

/** A stored view, as something to prove things with. */
public record StoredChain(DeviceStore store, View view, Receipt receipt) implements Chain {
  /** With no path, for where its signature is enough. */
  public static LateErasure.Placed signed(StoredEntry stored) {
    return new LateErasure.Placed(
        new Head(stored.index() - 1, stored.previous()), stored.entry(), List.of());
  }

  /** With its path to the receipt's root. */
  public LateErasure.Placed placed(StoredEntry stored) {
    return new LateErasure.Placed(
        signed(stored).previous(),
        stored.entry(),
        Merkle.path(tree(), stored.index(), receipt.head().index() + 1));
  }

  @Override
  public Access access() {
    return view.access();
  }

  @Override
  public RosterLog roster() {
    return view.roster();
  }

  @Override
  public long firstIndex() {
    return view.origin().joined().size();
  }

  @Override
  public long oldestIndex() {
    return view.origin().oldest();
  }

  @Override
  public boolean contradicts(Statement earlier) {
    long index = earlier.head().index();
    long behind = view.head().index() - index;
    Link held = store.link(view.id(), index);
    return (held != null && !held.hash().equals(earlier.head().hash()))
        || (behind >= 0
            && behind < Limits.BASE_REACH
            && !view.chain().checkpointAt(index).equals(earlier.checkpoint()));
  }

  @Override
  public Link link(long index) {
    return Optional.ofNullable(store.link(view.id(), index)).orElseThrow();
  }

  @Override
  public Merkle.Subtrees tree() {
    return view.origin().joined().followedBy(Merkle.Subtrees.of(this::link));
  }

  @Override
  public List<Long> rosterIndexes() {
    return store.rosterIndexes(view.id());
  }

  @Override
  public Optional<Entry> entry(long index) {
    return store.entries(view.id(), index, index).stream().findFirst().map(StoredEntry::entry);
  }

  @Override
  public Optional<Evidence> evidence() {
    return view.standing().fork().map(Alarm.Fork::evidence);
  }
}
