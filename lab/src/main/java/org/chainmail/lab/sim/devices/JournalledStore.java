package org.chainmail.lab.sim.devices;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.SendId;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;

/** A device's store that remembers each write, so that a crash can take the last ones back. */
final class JournalledStore extends MemoryStore {
  /** Far more than any sound step makes. */
  private static final int MOST_READS_IN_A_STEP = 50_000;

  private final List<Consumer<JournalledStore>> journal = new ArrayList<>();
  private boolean copied;
  private int readsInStep;
  private long entriesRead;

  void onStepEnded() {
    readsInStep = 0;
  }

  /** A step that goes in circles would otherwise hang the run, since no time passes in it. */
  @Override
  public List<Outgoing> pending(ConversationId conversation, int limit) {
    if (++readsInStep > MOST_READS_IN_A_STEP) {
      throw new IllegalStateException("a step goes in circles");
    }
    return super.pending(conversation, limit);
  }

  @Override
  public List<StoredEntry> entries(ConversationId conversation, long from, long through) {
    List<StoredEntry> found = super.entries(conversation, from, through);
    entriesRead += found.size();
    return found;
  }

  /** Real stores keep an index of these, so what is read for them is not counted. */
  @Override
  public List<Long> rosterIndexes(ConversationId conversation) {
    long before = entriesRead;
    List<Long> indexes = super.rosterIndexes(conversation);
    entriesRead = before;
    return indexes;
  }

  long entriesRead() {
    return entriesRead;
  }

  /** How many writes it has had. */
  int position() {
    return journal.size();
  }

  /** What a new process finds if so many writes had reached the disk. */
  JournalledStore reopenedAt(int position) {
    JournalledStore reopened = new JournalledStore();
    journal.subList(0, position).forEach(write -> write.accept(reopened));
    return reopened;
  }

  void markCopied() {
    copied = true;
    journal.add(JournalledStore::markCopied);
  }

  @Override
  public boolean claimIfCopied() {
    boolean wasCopied = copied;
    if (wasCopied) {
      copied = false;
      journal.add(JournalledStore::claimIfCopied);
    }
    return wasCopied;
  }

  @Override
  public void put(View view) {
    super.put(view);
    journal.add(store -> store.put(view));
  }

  @Override
  public void put(ConversationId conversation, List<StoredEntry> entries) {
    super.put(conversation, entries);
    List<StoredEntry> written = List.copyOf(entries);
    journal.add(store -> store.put(conversation, written));
  }

  @Override
  public void put(Outgoing send) {
    super.put(send);
    journal.add(store -> store.put(StoredLayouts.decodeOutgoing(StoredLayouts.encode(send))));
  }

  @Override
  public void forget(ConversationId conversation) {
    super.forget(conversation);
    journal.add(store -> store.forget(conversation));
  }

  @Override
  public void forget(SendId send) {
    super.forget(send);
    journal.add(store -> store.forget(send));
  }

  @Override
  public void putNote(String name, byte[] value) {
    super.putNote(name, value);
    journal.add(store -> store.putNote(name, value));
  }
}
