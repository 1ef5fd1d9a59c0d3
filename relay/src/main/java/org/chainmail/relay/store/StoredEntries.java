package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.storage.Changes;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.Protos;

/**
 * Reads one conversation's committed entries. It remembers what it has read, so keep it for one
 * request only. Every index must be committed.
 */
public final class StoredEntries implements Merkle.Subtrees {
  private final ChainStore store;
  private final ConversationId conversation;
  private final Map<Long, EntryAddresses> fullGroups = new HashMap<>();
  private final Map<Long, Hash> hashes = new HashMap<>();
  private final Map<Long, Hash> epochs = new HashMap<>();
  private final Map<ByteString, byte[]> certificates = new HashMap<>();
  private ChainRecord chain = ChainRecord.NONE;

  /** An entry as format 1 stored it, and as it stays. */
  private record OldEntry(Link link, ByteString encoded) {}

  StoredEntries(ChainStore store, ConversationId conversation) {
    this.store = store;
    this.conversation = conversation;
  }

  public Entry entry(long index) {
    return Entry.decode(conversation, encoded(index).toByteArray());
  }

  /** An entry as devices get it: an order to erase holds from the moment that it is committed. */
  public ByteString served(ChainState state, long index) {
    if (epochs.isEmpty()) { // Most reads are of an open epoch, and need not fetch its opening.
      state.access().openEpochs().forEach((epoch, opened) -> epochs.put(opened, epoch));
    }
    if (index >= state.access().erasedBefore()) {
      return encoded(index);
    }
    Entry entry = entry(index);
    return Protos.bytes((hasErasableBody(entry) ? entry.withBodyErased() : entry).encode());
  }

  /** From one index through another: one at least, then until about maxBytes. */
  public List<ByteString> served(ChainState state, long from, long through, int maxBytes) {
    List<ByteString> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = from; index <= through && bytes < maxBytes; index++) {
      entries.add(served(state, index));
      bytes += entries.getLast().size();
    }
    return entries;
  }

  public Hash hashAt(long index) {
    Hash hash = hashes.get(index);
    if (hash == null) {
      OptionalLong address = addressOf(index);
      hash = address.isEmpty() ? old(index).link.hash() : PackedEntry.hash(packed(address));
      hashes.put(index, hash);
    }
    return hash;
  }

  /** The hash that the entry at an index extends. */
  public Hash hashBefore(long index) {
    return index == 0 ? Hash.ZERO : hashAt(index - 1);
  }

  @Override
  public Hash root(int level, long end) {
    if (level < PackedEntry.LOWEST_LEVEL) {
      List<Hash> leaves =
          LongStream.range(end - (1L << level), end).mapToObj(this::hashAt).toList();
      return Merkle.root(Merkle.Subtrees.ofLeaves(leaves), leaves.size());
    }
    OptionalLong address = addressOf(end - 1);
    return address.isEmpty()
        ? old(end - 1).link.subtree(level)
        : PackedEntry.subtree(packed(address), level);
  }

  void eraseBody(long index, Changes changes) {
    Entry entry = entry(index);
    if (!hasErasableBody(entry)) {
      return;
    }
    Entry erased = entry.withBodyErased();
    OptionalLong address = addressOf(index);
    if (address.isPresent()) {
      byte[] record = PackedEntry.repack(packed(address), index, erased);
      changes.put(Table.ENTRY, EntryWriter.key(address.getAsLong()), record);
    } else {
      byte[] record = old(index).link.write(new Encoder()).blob(erased.encode()).toBytes();
      changes.put(Table.OLD_ENTRY, Table.OLD_ENTRY.key(conversation, index), record);
    }
  }

  private static boolean hasErasableBody(Entry entry) {
    return entry.header().kind() == Kind.MESSAGE && !entry.isErased();
  }

  private ByteString encoded(long index) {
    OptionalLong address = addressOf(index);
    if (address.isEmpty()) {
      return old(index).encoded;
    }
    byte[] record = packed(address);
    hashes.put(index, PackedEntry.hash(record));
    return PackedEntry.unpack(record, index, this::hashAt, this::epochOpenedAt, this::certificate);
  }

  private Hash epochOpenedAt(long index) {
    Hash epoch = epochs.get(index);
    if (epoch == null) {
      epoch =
          switch (Control.of(entry(index))) {
            case Control.Found found -> found.commitment();
            case Control.Epoch opening -> opening.commitment();
            default ->
                throw new StorageException(
                    StorageException.Cause.DAMAGE,
                    "entry " + index + " of " + conversation + " opens no epoch");
          };
      epochs.put(index, epoch);
    }
    return epoch;
  }

  private byte[] certificate(ByteString key) {
    return certificates.computeIfAbsent(
        key, _ -> store.require(Table.CERTIFICATE, key.toByteArray()));
  }

  private byte[] packed(OptionalLong address) {
    return store.require(Table.ENTRY, EntryWriter.key(address.orElseThrow()));
  }

  private OldEntry old(long index) {
    return Decoder.whole(
        store.require(Table.OLD_ENTRY, Table.OLD_ENTRY.key(conversation, index)),
        "stored entry",
        in -> new OldEntry(Link.read(in), Protos.bytes(in.blob())));
  }

  OptionalLong addressOf(long index) {
    if (index >= chain.summary().length()) {
      chain = store.recordThrough(conversation, index);
    }
    long last = chain.summary().length() - 1;
    long groupEnd = EntryAddresses.groupEnd(index);
    return groupEnd > last
        ? chain.latest().fromEnd(last - index)
        : fullGroups.computeIfAbsent(groupEnd, this::fullGroup).fromEnd(groupEnd - index);
  }

  private EntryAddresses fullGroup(long groupEnd) {
    byte[] record =
        store.database().get(Table.ADDRESSES, Table.ADDRESSES.key(conversation, groupEnd));
    return record == null
        ? EntryAddresses.NONE
        : Decoder.whole(record, "addresses", EntryAddresses::read);
  }
}
