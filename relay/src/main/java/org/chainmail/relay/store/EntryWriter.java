package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Verdict;
import org.chainmail.storage.Changes;
import org.chainmail.storage.RecordCache;

/** Appends a replica's entries to {@link Table#ENTRY}. For the one thread that applies commands. */
final class EntryWriter {
  private static final byte[] STORED = {1};

  /** Notes the certificates that are stored. Forgetting one costs only one more write of it. */
  private final RecordCache cache;

  private final int owner;
  private final Set<Hash> newCertificates = new HashSet<>();
  private long nextAddress;

  EntryWriter(long nextAddress, RecordCache cache) {
    this.cache = cache;
    owner = cache.newOwner();
    this.nextAddress = nextAddress;
  }

  static byte[] key(long address) {
    return new Encoder(1 + 8).raw(Table.ENTRY.key().toBytes()).u64(address).toBytes();
  }

  long nextAddress() {
    return nextAddress;
  }

  /** Starts a transaction. An earlier one that failed leaves only a gap in the addresses. */
  void begin() {
    newCertificates.clear();
  }

  /** Gives the conversation's latest addresses after this entry. */
  EntryAddresses append(
      Verdict.Extends step,
      Entry entry,
      ByteString encoded,
      EntryAddresses latest,
      Changes changes) {
    Hash device = entry.sender().digest();
    if (cache.get(owner, device, 0) == null && newCertificates.add(device)) {
      changes.put(Table.CERTIFICATE, PackedEntry.certificateKey(device), entry.sender().encode());
    }
    long index = step.state().head().index();
    changes.put(Table.ENTRY, key(nextAddress), PackedEntry.pack(step, entry, encoded));
    EntryAddresses group = latest.plus(nextAddress++);
    if (index < EntryAddresses.groupEnd(index)) {
      return group;
    }
    byte[] key = Table.ADDRESSES.key(step.state().conversation(), index);
    changes.put(Table.ADDRESSES, key, group.write(new Encoder()).toBytes());
    return EntryAddresses.NONE;
  }

  void onCommitted() {
    newCertificates.forEach(device -> cache.put(owner, device, STORED));
  }
}
