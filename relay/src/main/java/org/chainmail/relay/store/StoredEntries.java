package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Merkle;
import org.chainmail.storage.StorageException;
import org.jspecify.annotations.Nullable;

/**
 * Reads one conversation's committed entries. It remembers what it has read, so keep it for one
 * request only. Every index must be committed.
 */
public final class StoredEntries implements Merkle.Subtrees {
  private static final int MOST_KEPT_BYTES = 4 << 20;

  private final ChainStore store;
  private final ConversationId conversation;
  private final Map<Long, EntryLog.Stored> kept = new HashMap<>();
  private final Map<Long, Long> addresses = new HashMap<>();
  private final Map<Long, Hash> epochs = new HashMap<>();
  private final Map<Hash, byte[]> certificates = new HashMap<>();
  private long keptBytes;
  private long lateErasedBefore = -1;
  private @Nullable ChainRecord chain;
  private @Nullable StoredEntries earlier;
  private long earlierLength;

  /** Without a record, or past its end, it fetches the newest. */
  StoredEntries(ChainStore store, ConversationId conversation, @Nullable ChainRecord chain) {
    this.store = store;
    this.conversation = conversation;
    this.chain = chain;
  }

  /** From now on, the entries that another copy holds are read from that one. */
  StoredEntries leaningOn(StoredEntries other, long itsLength) {
    earlier = other;
    earlierLength = itsLength;
    return this;
  }

  public Entry entry(long index) {
    if (earlier != null && index < earlierLength) {
      return earlier.entry(index);
    }
    return Entry.decode(conversation, unpack(stored(index).packed(), index).toByteArray());
  }

  /** An entry as devices get it: an order to erase holds from the moment that it is committed. */
  public ByteString served(ChainState state, long index) {
    if (epochs.isEmpty()) { // Most reads are of an open epoch, and need not fetch its opening.
      state.access().openEpochs().forEach((epoch, opened) -> epochs.put(opened, epoch));
    }
    PackedEntry packed = stored(index).packed();
    if (lateErasedBefore < 0) {
      lateErasedBefore = LateOrders.erasedBefore(store, conversation);
    }
    boolean erased = index < Math.max(state.access().erasedBefore(), lateErasedBefore);
    return unpack(erased ? packed.withoutBody() : packed, index);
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
    return earlier != null && index < earlierLength
        ? earlier.hashAt(index)
        : stored(index).packed().hash();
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
    return stored(end - 1).packed().subtree(level);
  }

  private ByteString unpack(PackedEntry packed, long index) {
    return packed.unpack(index, this::hashAt, this::epochOpenedAt, this::certificate);
  }

  static Optional<Hash> epochOpenedBy(Entry control) {
    return switch (Control.of(control)) {
      case Control.Found found -> Optional.of(found.commitment());
      case Control.Epoch opening -> Optional.of(opening.commitment());
      default -> Optional.empty();
    };
  }

  private Hash epochOpenedAt(long index) {
    Hash epoch = epochs.get(index);
    if (epoch == null) {
      epoch = epochOpenedBy(entry(index)).orElseThrow(() -> damage(index, "opens no epoch"));
      epochs.put(index, epoch);
    }
    return epoch;
  }

  private byte[] certificate(Hash digest) {
    return certificates.computeIfAbsent(
        digest, _ -> store.require(Table.CERTIFICATE, StoredCertificates.key(digest)));
  }

  EntryLog.Stored stored(long index) {
    EntryLog.Stored stored = kept.get(index);
    if (stored == null) {
      stored = store.files().entries().read(addressOf(index));
      if (stored.level() != Long.numberOfTrailingZeros(index + 1)) {
        throw damage(index, "is not where its link leads");
      }
      keptBytes += stored.bytes().capacity();
      if (keptBytes > MOST_KEPT_BYTES) {
        kept.clear();
        keptBytes = stored.bytes().capacity();
      }
      kept.put(index, stored);
    }
    return stored;
  }

  /** An entry ends a peak until the one that doubles its subtree takes its address over. */
  long addressOf(long index) {
    if (chain == null || index >= chain.length()) {
      chain = store.files().chains().read(conversation.founding(), ChainRecord.SMALL_BYTES);
    }
    if (index >= chain.length()) {
      throw damage(index, "is missing");
    }
    long heir = index + Long.lowestOneBit(index + 1);
    if (heir >= chain.length()) {
      return chain.addressOfPeak(Long.bitCount(index + 1) - 1);
    }
    Long known = addresses.get(index);
    if (known == null) {
      known = stored(heir).link(Long.numberOfTrailingZeros(index + 1));
      addresses.put(index, known);
    }
    return known;
  }

  private StorageException damage(long index, String problem) {
    return store.damage("entry " + index + " of " + conversation + " " + problem);
  }
}
