package org.chainmail.relay.store;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Database;
import org.chainmail.storage.Folder;
import org.chainmail.storage.GroupedLog;
import org.chainmail.storage.RecordLog;
import org.chainmail.storage.Records;
import org.chainmail.storage.SavedTable;
import org.chainmail.storage.StorageException;

/** The committed conversations of one replica. Any thread may read; {@link Transaction} writes. */
public final class ChainStore implements AutoCloseable {
  private static final String DATABASE = "db";

  /** In a reader record: the user is still a member. */
  static final long UNBOUNDED = (1L << 62) - 1;

  private final int shard;
  private final StoreFiles files;
  private final Records facts;
  private final StoredCertificates certificates;
  private final DecodedChains decoded;

  /** A conversation that a user belongs or belonged to, and the last index that they may read. */
  public record Membership(ConversationId conversation, long through) {}

  public ChainStore(int shard, Path folder, Tuning tuning) throws IOException {
    this.shard = shard;
    decoded = new DecodedChains(tuning.largeStateBytes);
    Database database = tuning.databases.open(folder.resolve(DATABASE));
    Runnable abandon = database::close;
    try {
      StoreMark mark = StoreMark.of(database);
      files =
          new StoreFiles(database, tuning.databases.files(folder.resolve(DATABASE)), mark, tuning);
      abandon = files::abandon;
      facts = files.facts();
      certificates = new StoredCertificates(facts);
      Conversion.finish(this, mark);
    } catch (RuntimeException e) {
      abandon.run();
      if (e instanceof StorageException) {
        throw new IOException(e);
      }
      throw e; // An unknown format is not damage, and must not be wiped.
    }
  }

  /** Replaces the closed store in a folder with a snapshot. */
  public static void restore(Path snapshot, Path folder, Tuning tuning) throws IOException {
    tuning.databases.restore(snapshot, folder.resolve(DATABASE));
  }

  /**
   * Throws {@link StorageException} unless a snapshot opens and lacks nothing through a position,
   * and every record in the named files passes its own checksum.
   */
  public static void check(Path snapshot, long position, Set<String> toRead, Tuning tuning)
      throws IOException {
    try (Database database = tuning.databases.openSnapshot(snapshot, toRead)) {
      var _ = StoreFiles.trailOf(database);
      StoreMark mark = StoreMark.of(database);
      if (mark.position() < position) {
        throw new StorageException(
            StorageException.Cause.DAMAGE, "the snapshot has lost its last writes");
      }
      Folder folder = tuning.databases.files(snapshot);
      RecordLog.check(folder, EntryLog.NAME, 0, mark.entriesEnd(), toRead);
      RecordLog.check(folder, StoreFiles.CHUNKS, 0, mark.chunksEnd(), toRead);
      GroupedLog.check(folder, StoreFiles.WRAPS, mark.wrapsEnd(), toRead);
      SavedTable.check(folder, mark.table(), toRead);
    }
  }

  public void snapshot(Path newFolder) {
    files.snapshot(newFolder);
  }

  /** Saves what has been applied, and so bounds what a crash leaves to apply again. */
  public void sync() {
    files.sync();
  }

  /** Whether a {@link #sync} should begin now, so that applying will not have to wait for one. */
  public boolean isFillingUp() {
    return files.isFillingUp();
  }

  /** As of the last operation applied, so the same on every replica at that point of the log. */
  public Level level() {
    return files.level();
  }

  public long appliedPosition() {
    return files.position();
  }

  public CommittedChain chain(ConversationId conversation) {
    ChainRecord start = files.chains().read(conversation.founding(), ChainRecord.SMALL_BYTES);
    return new CommittedChain(state(conversation, start), start.isFrozen(), start.wantsKeys());
  }

  /** Makes the next reads of these quicker, by waiting for all their memory at once. */
  public void prefetch(List<ConversationId> conversations) {
    files.chains().prefetch(Lists.transform(conversations, ConversationId::founding));
  }

  /** That of the record whose start this is, or a later one. */
  private ChainState state(ConversationId asked, ChainRecord start) {
    long length = start.length();
    if (length == 0) {
      return ChainState.empty(asked);
    }
    ConversationId id = conversation(asked.founding());
    return isSmall(start)
        ? decoded.small(id, length, () -> start.state(id))
        : decoded.large(
            id, length, () -> files.chains().read(id.founding(), Integer.MAX_VALUE).state(id));
  }

  /** For a state that has just been stored as this record. */
  void keepDecoded(ChainState state, ChainRecord record) {
    if (isSmall(record)) {
      decoded.keepSmall(state);
    } else {
      decoded.keepLarge(state);
    }
  }

  private static boolean isSmall(ChainRecord record) {
    return record.size() < ChainRecord.SMALL_BYTES;
  }

  /** Decodes no state, and reads no file. Its length is 0 if there is no conversation. */
  public ChainSummary summary(ConversationId conversation) {
    return files.chains().read(conversation.founding(), ChainRecord.SUMMARY_BYTES).summary();
  }

  /** Of a conversation that exists. A copy of its {@link Access}, not decoded. */
  public ByteBuffer accessOf(ConversationId conversation) {
    ChainRecord start = files.chains().read(conversation.founding(), ChainRecord.SMALL_BYTES);
    while (start.size() < start.bytesThroughAccess()) {
      start = files.chains().read(conversation.founding(), start.bytesThroughAccess());
    }
    return start.access();
  }

  /** How many entries the shard has stored since this one, which must be committed. */
  public long age(ConversationId conversation, long index) {
    ChainRecord start = files.chains().read(conversation.founding(), ChainRecord.SUMMARY_BYTES);
    long ordinal =
        index == start.length() - 1
            ? start.ordinal()
            : entries(conversation).stored(index).ordinal();
    return files.entryCount() - ordinal;
  }

  public StoredEntries entries(ConversationId conversation) {
    return new StoredEntries(this, conversation, null);
  }

  /** The index must be committed. */
  public Hash hashAt(ConversationId conversation, long index) {
    return entries(conversation).hashAt(index);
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
    return Math.min(readerBound(state.conversation(), user), state.head().index());
  }

  long readerBound(ConversationId conversation, UserId user) {
    byte[] record = facts.get(Table.READER, Table.readerKey(user, conversation));
    return record == null ? -1 : number(record);
  }

  /** In the order of their founding hashes, starting at one. */
  public List<Membership> conversationsOf(UserId user, Hash from, int limit) {
    byte[] prefix = Table.READER.key().name(user.name()).toBytes();
    List<Membership> found = new ArrayList<>();
    facts.scan(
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
    return facts
        .floorKey(Table.SEAT, prefix, limit)
        .map(key -> number(Arrays.copyOfRange(key, prefix.length, key.length)));
  }

  /** The first linked entries from an index on, each with the roster before it or no bytes. */
  public NavigableMap<Long, byte[]> rosterLinks(ConversationId conversation, long from, int limit) {
    byte[] prefix = Table.ROSTER_LINK.key(conversation).toBytes();
    NavigableMap<Long, byte[]> links = new TreeMap<>();
    facts.scan(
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
    return new StoredMarks(facts);
  }

  public StoredKeys keys() {
    return new StoredKeys(files);
  }

  public StoredObjects objects() {
    return new StoredObjects(files);
  }

  public StoredChunks chunks() {
    return new StoredChunks(files);
  }

  int shard() {
    return shard;
  }

  StoreFiles files() {
    return files;
  }

  Records facts() {
    return facts;
  }

  StoredCertificates certificates() {
    return certificates;
  }

  ConversationId conversationAt(byte[] key, int offset) {
    return conversation(Hash.of(Arrays.copyOfRange(key, offset, offset + Hash.BYTES)));
  }

  ConversationId conversation(Hash founding) {
    return new ConversationId(shard, founding);
  }

  static long number(byte[] bytes) {
    return Decoder.whole(bytes, "stored number", Decoder::u64);
  }

  static byte[] number(long value) {
    return new Encoder(8).u64(value).toBytes();
  }

  byte[] require(Table table, byte[] key) {
    byte[] value = facts.get(table, key);
    if (value == null) {
      throw damage("a record is missing from table " + table);
    }
    return value;
  }

  StorageException damage(String problem) {
    return new StorageException(StorageException.Cause.DAMAGE, "shard " + shard + ": " + problem);
  }

  @Override
  public void close() {
    files.close();
  }
}
