package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.client.SendId;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.Recent;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Link;
import org.jspecify.annotations.Nullable;

/**
 * A store in one SQLite file, synced at every commit, that several processes may use at once.
 * Entries are kept as they arrived, so their bodies stay encrypted. Keyrings, sends and notes are
 * encrypted under the folder's data key.
 */
public final class SqliteStore implements DeviceStore {

  private static final String FILE_IDENTITY = "birthmark";
  private static final int PENDING = 0;
  private static final int SAVED = 1;
  private static final int SETBACK = 2;
  private static final int REFUSED_MESSAGE = 3;

  private static final String LABEL_SECRET = "label secret";

  private static final int NOTES_CACHED = 1024;
  private static final int LARGEST_CACHED_NOTE_BYTES = 1024;

  private enum Transaction {
    NONE,
    PROMISED,
    OPEN
  }

  private final SqliteConnection db;
  private final CommitCount commits;
  private final NotesApart apart;
  private final DataKey key;
  private final EntryTable entries;
  private final ViewTable views;
  private final byte[] fileIdentity;
  private final Map<String, Optional<byte[]>> notes = new Recent<>(NOTES_CACHED);
  private Transaction transaction = Transaction.NONE;
  private long dataVersion;

  /** Creates the file, for its owner only, if there is none. */
  public SqliteStore(Path file, byte[] dataKey) throws IOException {
    db = Schema.open(file);
    apart = new NotesApart(file);
    try {
      fileIdentity = FileIdentity.of(file);
      commits = new CommitCount(db, file, fileIdentity);
    } catch (IOException | RuntimeException e) {
      db.close();
      throw e;
    }
    key = new DataKey(dataKey, new KeyHolder(db));
    dataVersion = db.number("PRAGMA data_version");
    entries = new EntryTable(db);
    entries.dropOrphans();
    views = new ViewTable(db, key, entries, new LabelIndex(db, this::labelSecret));
  }

  /** Many steps, such as a ping's, never touch the store. So the first use takes the lock. */
  @Override
  public void begin() {
    transaction = Transaction.PROMISED;
  }

  @Override
  public void commit() {

    if (transaction == Transaction.OPEN) {
      commits.commit();
    }
    transaction = Transaction.NONE;
  }

  /** Comes before every use of the file, or of what is remembered of it. */
  private void refresh() {
    if (transaction == Transaction.OPEN) {
      return;
    }
    if (transaction == Transaction.PROMISED) {
      db.run("BEGIN IMMEDIATE");
      transaction = Transaction.OPEN;
      key.enlist();
    }
    long version = db.number("PRAGMA data_version");
    if (version != dataVersion) {
      dataVersion = version;
      key.takeHandedKey();
      views.onOthersWrote();
      notes.clear();
    }
  }

  private SqliteConnection db() {
    refresh();
    return db;
  }

  private EntryTable entries() {
    refresh();
    return entries;
  }

  private ViewTable views() {
    refresh();
    return views;
  }

  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public List<ConversationId> changedElsewhere() {
    return views().changedElsewhere();
  }

  @Override
  public boolean claimIfCopied() {
    byte[] last = note(FILE_IDENTITY);
    if (Arrays.equals(last, fileIdentity)) {
      return false;
    }
    putNote(FILE_IDENTITY, fileIdentity);
    return last != null;
  }

  @Override
  public List<ConversationId> conversations() {
    return views().all();
  }

  @Override
  public List<ConversationId> unfinished() {
    return views().unfinished();
  }

  @Override
  public List<ConversationId> lastChangedFirst() {
    return views().newestFirst();
  }

  @Override
  public long revision() {
    return views().lastingRevision();
  }

  @Override
  public List<ConversationId> changedSince(long revision) {
    return views().changedSince(revision);
  }

  @Override
  public List<ConversationId> labelled(String label) {
    return views().labelled(label);
  }

  private byte[] labelSecret() {
    byte[] secret = note(LABEL_SECRET);
    if (secret == null) {
      secret = Entropy.bytes(Hash.BYTES);
      putNote(LABEL_SECRET, secret);
    }
    return secret;
  }

  @Override
  public long headIndex(ConversationId id) {
    return views().headIndex(id);
  }

  @Override
  public Map<ConversationId, Long> headIndexes() {
    return views().headIndexes();
  }

  @Override
  public @Nullable View view(ConversationId id) {
    return views().get(id);
  }

  @Override
  public void put(View view) {
    views().put(view);
  }

  @Override
  public void put(ConversationId id, List<StoredEntry> added) {
    views().reserve(id);
    entries.put(id, added);
  }

  @Override
  public void replace(ConversationId id, StoredEntry erased) {
    entries().replace(id, erased);
  }

  @Override
  public void put(Outgoing send) {
    int setback = send.isRefusedMessage() ? REFUSED_MESSAGE : SETBACK;
    int state = send.isPending() ? PENDING : send.isSetback() ? setback : SAVED;
    if (state != SAVED) {
      commits.syncWithTheNext(); // The chain cannot bring it back.
    }
    byte[] id = send.id().bytes();
    db().run(
            """
        INSERT INTO sends (id, conversation, state, written, value) VALUES (?1, ?2, ?3, ?4, ?5)
          ON CONFLICT (id) DO UPDATE SET state = ?3, value = ?5\
        """,
            id,
            send.conversation().encode(),
            state,
            send.writtenAtMillis(),
            key.lock(StoredLayouts.encode(send), id));
  }

  @Override
  public void forget(ConversationId id) {
    views().forget(id);
  }

  @Override
  public void forget(SendId send) {
    db().run("DELETE FROM sends WHERE id = ?", send.bytes());
  }

  @Override
  public @Nullable Link link(ConversationId id, long index) {
    return entries().link(id, index);
  }

  @Override
  public List<StoredEntry> entries(ConversationId id, long from, long through) {
    return entries().between(id, from, through);
  }

  @Override
  public List<Long> rosterIndexes(ConversationId id) {
    return entries().rosterIndexes(id);
  }

  @Override
  public @Nullable Outgoing outgoing(SendId send) {
    return db().first("SELECT id, value FROM sends WHERE id = ?", this::outgoing, send.bytes())
        .orElse(null);
  }

  @Override
  public List<Outgoing> pending(ConversationId id, int limit) {
    return sends(PENDING, id, limit);
  }

  @Override
  public List<Outgoing> pendingInAny(Set<ConversationId> ids) {
    Map<Long, Outgoing> byNumber = new TreeMap<>();
    for (ConversationId id : ids) {
      db().all(
              "SELECT id, value, number FROM sends WHERE state = ? AND conversation = ?",
              row -> Map.entry(row.getLong(3), outgoing(row)),
              PENDING,
              id.encode())
          .forEach(numbered -> byNumber.put(numbered.getKey(), numbered.getValue()));
    }
    return List.copyOf(byNumber.values());
  }

  @Override
  public List<Outgoing> setbacks(ConversationId id) {
    return db().all(
            "SELECT id, value FROM sends WHERE state IN (?, ?) AND conversation = ? ORDER BY number",
            this::outgoing,
            SETBACK,
            REFUSED_MESSAGE,
            id.encode());
  }

  @Override
  public List<Outgoing> unusualSetbacks(ConversationId id) {
    List<Outgoing> found = sends(SETBACK, id, Integer.MAX_VALUE);
    // Up to release 0.5.0, refused messages had this state too.
    found.stream().filter(Outgoing::isRefusedMessage).forEach(this::put);
    return found.stream().filter(it -> !it.isRefusedMessage()).toList();
  }

  private List<Outgoing> sends(int state, ConversationId id, int limit) {
    return db().all(
            "SELECT id, value FROM sends WHERE state = ? AND conversation = ? ORDER BY number LIMIT ?",
            this::outgoing,
            state,
            id.encode(),
            limit);
  }

  @Override
  public Set<ConversationId> withPendingSends() {
    return Set.copyOf(
        db().all(
                "SELECT DISTINCT conversation FROM sends WHERE state = ?", ViewTable::id, PENDING));
  }

  @Override
  public byte @Nullable [] note(String name) {
    refresh();
    Optional<byte[]> note = notes.get(name);
    if (note == null) {
      note =
          db.first(
              "SELECT value FROM notes WHERE name = ?",
              row -> key.unlock(row.getBytes(1), name.getBytes(StandardCharsets.UTF_8)),
              name);
      if (note.isEmpty() || note.get().length <= LARGEST_CACHED_NOTE_BYTES) {
        notes.put(name, note);
      }
    }
    return note.orElse(null);
  }

  @Override
  public void putNote(String name, byte[] value) {
    db().run(
            "INSERT OR REPLACE INTO notes VALUES (?, ?)",
            name,
            key.lock(value, name.getBytes(StandardCharsets.UTF_8)));
    notes.remove(name);
  }

  @Override
  public void keepApart(String name) {
    try {
      apart.keep(name, Objects.requireNonNull(note(name)));
    } catch (IOException e) {
      throw db.failure(e);
    }
  }

  /** Whether damage to any commit so far would be told from a torn write after a power cut. */
  public boolean hasCountedAllCommits() {
    return commits.isSynced();
  }

  @Override
  public void close() {
    key.close();
    commits.close();
    db.close();
  }

  private Outgoing outgoing(ResultSet row) throws SQLException {
    return StoredLayouts.decodeOutgoing(key.unlock(row.getBytes(2), row.getBytes(1)));
  }
}
