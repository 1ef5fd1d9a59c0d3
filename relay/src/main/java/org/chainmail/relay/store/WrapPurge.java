package org.chainmail.relay.store;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.storage.Changes;
import org.chainmail.wire.directory.DirectoryState;

/**
 * Deletes the wraps of revoked devices. Whoever has a lost phone's key and a copy of a relay's disk
 * could otherwise open every epoch that the phone was ever given. Each replica does this by itself,
 * from its node's copy of the revocation list.
 */
public final class WrapPurge {
  private static final byte[] PURGED = Table.PURGED_REVOCATIONS.key().toBytes();
  private static final int STEP_REVOCATIONS = 256;

  /** Commands wait for so many at most. */
  private static final int STEP_WRAPS = 256;

  private final ChainStore store;
  private final DirectoryState directory;
  private final long first;
  private final List<Revocation> revocations;

  private WrapPurge(
      ChainStore store, DirectoryState directory, long first, List<Revocation> revocations) {
    this.directory = directory;
    this.store = store;
    this.first = first;
    this.revocations = revocations;
  }

  /** Takes the next revocations. */
  public static WrapPurge due(ChainStore store, DirectoryState directory) {
    long purged = purged(store);
    // A snapshot may come from a node that knew of more, and this one has stored their wraps since.
    long first = Math.min(purged, directory.head().map(RevocationHead::size).orElse(purged));
    List<Revocation> due = directory.revocations(first);
    return new WrapPurge(
        store, directory, first, due.subList(0, Math.min(due.size(), STEP_REVOCATIONS)));
  }

  public void run() {
    long through = first + revocations.size();
    if (through == purged(store) && revocations.isEmpty()) {
      return;
    }
    store.files().awaitWrites(); // One may have begun before these revocations were known.
    revocations.stream().filter(it -> !directory.keepsWrapsOf(it)).forEach(this::purge);
    Changes done = new Changes();
    done.put(Table.PURGED_REVOCATIONS, PURGED, ChainStore.number(through));
    store.facts().write(done);
  }

  private void purge(Revocation revocation) {
    for (ChainStore.Membership membership :
        store.conversationsOf(revocation.subject(), Hash.ZERO, Integer.MAX_VALUE)) {
      List<byte[]> keys = new ArrayList<>();
      byte[] own =
          Table.WRAP.key(membership.conversation()).hash(revocation.certificate()).toBytes();
      store.facts().scan(Table.WRAP, own, (key, _) -> keys.add(key));
      Lists.partition(keys, STEP_WRAPS).forEach(some -> store.files().amend(() -> delete(some)));
    }
  }

  private void delete(List<byte[]> keys) {
    Changes changes = new Changes();
    WrapRecords records = new WrapRecords(store.files());
    keys.forEach(key -> records.delete(key, store.require(Table.WRAP, key), changes));
    Garbage.WRAPS.markDeletion(store.files(), changes);
    store.facts().write(changes);
  }

  private static long purged(ChainStore store) {
    byte[] record = store.facts().get(Table.PURGED_REVOCATIONS, PURGED);
    return record == null ? 0 : ChainStore.number(record);
  }
}
