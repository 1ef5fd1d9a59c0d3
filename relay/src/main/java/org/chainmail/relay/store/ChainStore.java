package org.chainmail.relay.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.StorageException;

/** The committed conversations of one replica. Any thread may read; {@link Transaction} writes. */
public final class ChainStore implements AutoCloseable {
  private static final int FORMAT_VERSION = 2;
  private static final String DATABASE = "db";
  private static final byte[] META_KEY = Table.META.key().toBytes();

  /** In a reader record: the user is still a member. */
  static final long UNBOUNDED = (1L << 62) - 1;

  private final int shard;
  private final Database database;
  private final ChainRecords records;
  private final DecodedChains decoded;
  private final RecentHashes recentHashes = new RecentHashes();
  private final EntryWriter writer;
  private volatile long appliedPosition;
  private volatile long appliedEntries;
  private long syncedPosition;

  private record Meta(int version, long position, long nextAddress) {}

  /** A conversation that a user belongs or belonged to, and the last index that they may read. */
  public record Membership(ConversationId conversation, long through) {}

  public ChainStore(int shard, Path folder, Tuning tuning) throws IOException {
    this.shard = shard;
    database = tuning.databases.open(folder.resolve(DATABASE));
    records = new ChainRecords(database, tuning.records);
    decoded = new DecodedChains(tuning.largeStateBytes);
    try {
      byte[] stored = database.get(Table.META, META_KEY);
      Meta meta =
          stored == null
              ? new Meta(FORMAT_VERSION, 0, 0)
              : Decoder.whole(stored, "shard", ChainStore::readMeta);
      appliedPosition = meta.position;
      appliedEntries = meta.nextAddress;
      writer = new EntryWriter(meta.nextAddress, tuning.records);
      if (meta.version < FORMAT_VERSION) {
        Upgrade.run(database);
        commit(appliedPosition, new Changes(), List.of());
      }
    } catch (RuntimeException e) {

      database.close();
      if (e instanceof StorageException) {
        throw new IOException(e);
      }
      throw e; // An unknown format is not damage, and must not be wiped.
    }
  }

  private static Meta readMeta(Decoder in) {
    int version = in.u8();
    if (version < 1 || version > FORMAT_VERSION) {
      throw in.malformed(
          "has disk format " + version + "; this release reads 1 to " + FORMAT_VERSION);
    }
    return new Meta(version, in.u64(), version == 1 ? 0 : in.u64());
  }

  /** Replaces the closed store in a folder with a snapshot. */
  public static void restore(Path snapshot, Path folder, Tuning tuning) throws IOException {
    tuning.databases.restore(snapshot, folder.resolve(DATABASE));
  }

  public void snapshot(Path newFolder) {
    database.snapshot(newFolder);
  }

  /** Bounds what must be applied again after a loss of power. For one thread. */
  public void sync() {
    long position = appliedPosition;
    if (position != syncedPosition) {
      database.sync();
      syncedPosition = position;
    }
  }

  public long appliedPosition() {
    return appliedPosition;
  }

  public CommittedChain chain(ConversationId conversation) {
    ChainRecord record = record(conversation);
    ChainSummary summary = record.summary();
    return new CommittedChain(state(conversation, record), summary.frozen(), summary.keysWanted());
  }

  ChainRecord record(ConversationId conversation) {
    return ChainRecord.decode(records.get(conversation, Integer.MAX_VALUE));
  }

  /** That of the record, or a later one. */
  ChainState state(ConversationId conversation, ChainRecord record) {
    long length = record.summary().length();
    if (length == 0) {
      return ChainState.empty(conversation);
    }
    return record.isLarge()
        ? decoded.large(conversation, length, () -> replayLargeState(conversation, length))
        : decoded.small(conversation, length, () -> ChainState.decode(record.smallState()));
  }

  /** A reader may hold a state that is in the database, and a moment ahead of the memory. */
  ChainRecord recordThrough(ConversationId conversation, long index) {
    ChainRecord record = record(conversation);
    if (index >= record.summary().length()) {
      record = ChainRecord.decode(records.stored(conversation));
    }
    if (index >= record.summary().length()) {
      throw damage("entry " + index + " of " + conversation + " is missing");
    }
    return record;
  }

  /** Decodes no state, and seldom reads the disk. Its length is 0 if there is no conversation. */
  public ChainSummary summary(ConversationId conversation) {
    byte[] record = records.get(conversation, ChainSummary.BYTES);
    return record == null ? ChainSummary.NONE : ChainSummary.of(record);
  }

  /** How many entries the shard has stored since this one, which must be committed. */
  public long age(ConversationId conversation, long index) {
    return Math.max(0, appliedEntries - 1 - entries(conversation).addressOf(index).orElse(-1));
  }

  /** Brings as many conversations into memory as fit. Slow the first time, and for one thread. */
  public void warm() {
    records.warm();
  }

  private ChainState replayLargeState(ConversationId conversation, long length) {
    byte[] key = Table.LARGE_STATE.key(conversation).toBytes();
    ChainState state = ChainState.decode(require(Table.LARGE_STATE, key));
    StoredEntries entries = entries(conversation);
    History history =
        new History() {
          @Override
          public Hash hashAt(long index) {
            return entries.hashAt(index);
          }

          @Override
          public long erasedBefore() {
            return length;
          }
        };
    for (long index = state.head().index() + 1; index < length; index++) {
      Entry entry = entries.entry(index);
      if (!(ChainRules.extendUnsigned(state, entry, history) instanceof Verdict.Extends next)) {
        throw damage("entry " + index + " of " + conversation + " does not extend its chain");
      }
      state = next.state();
    }
    return state;
  }

  public StoredEntries entries(ConversationId conversation) {
    return new StoredEntries(this, conversation);
  }

  /** The index must be committed. */
  public Hash hashAt(ConversationId conversation, long index) {
    Hash recent = recentHashes.get(conversation, index);
    return recent != null ? recent : entries(conversation).hashAt(index);
  }

  /** What a receipt for any index through a state's head says. */
  public Statement statement(ChainState state, long index) {
    if (index == state.head().index()) {
      return state.statement();
    }
    ConversationId conversation = state.conversation();
    StoredEntries entries = entries(conversation);
    Head head = new Head(index, entries.hashAt(index));
    Hash checkpoint =
        checkpoint(conversation, index).map(Purpose.CHECKPOINT::hash).orElse(Hash.ZERO);
    return new Statement(conversation, head, Merkle.root(entries, index + 1), checkpoint);
  }

  /** The snapshot of the newest checkpoint at or before a committed index. */
  public Optional<byte[]> checkpoint(ConversationId conversation, long index) {
    long at = ChainState.checkpointIndex(index);
    return at < 0
        ? Optional.empty()
        : Optional.of(require(Table.CHECKPOINT, Table.CHECKPOINT.key(conversation, at)));
  }

  /** The last index that a user may read, or -1. */
  public long readableThrough(ChainState state, UserId user) {
    if (state.access().isMember(user)) {
      return state.head().index();
    }
    byte[] record = database.get(Table.READER, Table.readerKey(user, state.conversation()));
    return record == null ? -1 : Math.min(number(record), state.head().index());
  }

  /** In the order of their founding hashes, starting at one. */
  public List<Membership> conversationsOf(UserId user, Hash from, int limit) {
    byte[] prefix = Table.READER.key().name(user.name()).toBytes();
    List<Membership> found = new ArrayList<>();
    database.scan(
        Table.READER,
        prefix,
        Table.readerKey(user, new ConversationId(shard, from)),
        (key, value) -> {
          found.add(new Membership(conversationAt(key, prefix.length), number(value)));
          return found.size() < limit;
        });
    return found;
  }

  /** The index of the last entry at or before another that seats a user. */
  public Optional<Long> lastSeating(ConversationId conversation, UserId user, long through) {
    byte[] prefix = Table.SEAT.key(conversation).name(user.name()).toBytes();
    byte[] limit = new Encoder().raw(prefix).u64(through).toBytes();
    return database
        .floorKey(Table.SEAT, prefix, limit)
        .map(key -> number(Arrays.copyOfRange(key, prefix.length, key.length)));
  }

  /** The first linked entries from an index on, each with the roster before it or no bytes. */
  public NavigableMap<Long, byte[]> rosterLinks(ConversationId conversation, long from, int limit) {
    byte[] prefix = Table.ROSTER_LINK.key(conversation).toBytes();
    NavigableMap<Long, byte[]> links = new TreeMap<>();
    database.scan(
        Table.ROSTER_LINK,
        prefix,
        Table.ROSTER_LINK.key(conversation, from),
        (key, roster) -> {
          links.put(number(Arrays.copyOfRange(key, prefix.length, key.length)), roster);
          return links.size() < limit;
        });
    return links;
  }

  public StoredMarks marks() {
    return new StoredMarks(database);
  }

  public StoredKeys keys() {
    return new StoredKeys(database);
  }

  public StoredChunks chunks() {
    return new StoredChunks(database);
  }

  void prefetch(List<Hash> keys) { records.prefetch(keys); }
  EntryWriter writer() {
    return writer;
  }

  Database database() {
    return database;
  }

  ConversationId conversationAt(byte[] key, int offset) {
    return conversation(Hash.of(Arrays.copyOfRange(key, offset, offset + Hash.BYTES)));
  }

  ConversationId conversation(Hash founding) {
    return new ConversationId(shard, founding);
  }

  /** Writes the changes and the position at once, and only then shows the chains to readers. */
  void commit(long position, Changes changes, List<ChainEdit.Result> changed) {
    for (ChainEdit.Result chain : changed) {
      changes.put(Table.CHAIN, ChainRecords.key(chain.conversation()), chain.record());
    }
    changes.put(
        Table.META,
        META_KEY,
        new Encoder(17).u8(FORMAT_VERSION).u64(position).u64(writer.nextAddress()).toBytes());
    database.write(changes);
    writer.onCommitted();
    prefetch(changed.stream().map(c -> c.conversation().founding()).toList());
    for (ChainEdit.Result chain : changed) {
      if (chain.state() != null) {
        decoded.put(chain.state());
      }
      records.onStored(chain.conversation(), chain.record());
    }
    appliedEntries = writer.nextAddress();
    appliedPosition = position;
  }

  /** The head is in the committed log, so it stands even if this replica fails to store it. */
  void remember(ConversationId conversation, Head head) {
    recentHashes.put(conversation, head);
  }

  static long number(byte[] bytes) {
    return Decoder.whole(bytes, "stored number", Decoder::u64);
  }

  static byte[] number(long value) {
    return new Encoder(8).u64(value).toBytes();
  }

  byte[] require(Table table, byte[] key) {
    byte[] value = database.get(table, key);
    if (value == null) {
      throw damage("a record is missing from table " + table);
    }
    return value;
  }

  private StorageException damage(String problem) {
    return new StorageException(StorageException.Cause.DAMAGE, "shard " + shard + ": " + problem);
  }

  @Override
  public void close() {

    database.close();
  }
}
