package org.chainmail.relay.store;

import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Certificate;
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
  private static final byte[] PREFIX = Table.ENTRY.key().toBytes();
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
    return new Encoder(1 + 8).raw(PREFIX).u64(address).toBytes();
  }

  long nextAddress() {
    return nextAddress;
  }

  /** Starts a transaction. An earlier one that failed leaves only a gap in the addresses. */
  void begin() {
    newCertificates.clear();
  }

  /** Any thread may ask. If it does, so does every replica that has applied as much of the log. */
  boolean surelyHolds(Certificate sender) {
    return cache.get(owner, sender.digest(), 0) != null;
  }

  void keep(Certificate sender, Changes changes) {
    if (!surelyHolds(sender) && newCertificates.add(sender.digest())) {
      changes.put(Table.CERTIFICATE, PackedEntry.certificateKey(sender.digest()), sender.encode());
    }
  }

  /** Gives the conversation's latest addresses after this {@link PackedEntry}. */
  EntryAddresses append(
      ConversationId conversation,
      long index,
      byte[] packed,
      EntryAddresses latest,
      Changes changes) {
    changes.put(Table.ENTRY, key(nextAddress), packed);
    EntryAddresses group = latest.plus(nextAddress++);
    if (index < EntryAddresses.groupEnd(index)) {
      return group;
    }
    byte[] key = Table.ADDRESSES.key(conversation, index);
    changes.put(Table.ADDRESSES, key, group.write(new Encoder()).toBytes());
    return EntryAddresses.NONE;
  }

  void onCommitted() {
    newCertificates.forEach(device -> cache.put(owner, device, STORED));
  }
}
