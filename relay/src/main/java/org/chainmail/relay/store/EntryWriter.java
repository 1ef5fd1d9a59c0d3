package org.chainmail.relay.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.RecordCache;

/** Appends a replica's entries to {@link Table#ENTRY}. For the one thread that applies commands. */
final class EntryWriter {
  private static final byte[] PREFIX = Table.ENTRY.key().toBytes();
  private static final byte[] STORED_HERE = {1};
  private static final byte[] STORED_EVERYWHERE = {2};

  /** Notes the certificates that are stored. Forgetting one costs only one more write of it. */
  private final RecordCache cache;

  private final int owner;
  private final Map<Hash, byte[]> newCertificates = new HashMap<>();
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

  /**
   * Whether every replica that has applied as much of the log holds it. Only a prepared run shows
   * that: one that applied a plain append under 0.1.0 kept no certificate. Any thread may ask.
   */
  boolean surelyHolds(Certificate sender) {
    return Arrays.equals(cache.get(owner, sender.digest(), 1), STORED_EVERYWHERE);
  }

  void keep(Certificate sender, Changes changes) {
    if (cache.get(owner, sender.digest(), 0) == null
        && newCertificates.putIfAbsent(sender.digest(), STORED_HERE) == null) {
      changes.put(Table.CERTIFICATE, PackedEntry.certificateKey(sender.digest()), sender.encode());
    }
  }

  /** For a certificate that a prepared run carries. */
  void keepEverywhere(Certificate sender, Changes changes) {
    keep(sender, changes);
    newCertificates.put(sender.digest(), STORED_EVERYWHERE);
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
    newCertificates.forEach((device, where) -> cache.put(owner, device, where));
  }
}
