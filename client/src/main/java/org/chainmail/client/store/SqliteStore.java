package org.chainmail.client.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.Entropy;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Link;
import org.jspecify.annotations.Nullable;

/**
 * A store in one SQLite file, synced at every commit, that several processes may use at once.
 * Entries are kept as they arrived, so their bodies stay encrypted. Keyrings, sends and notes are
 * encrypted under the folder's data key.
 */
public final class SqliteStore implements DeviceStore {
  private static final Duration SAVED_SENDS_KEPT = Duration.ofDays(30);
  private static final String FILE_IDENTITY = "birthmark";
  private static final int PENDING = 0;
  private static final int SAVED = 1;
  private static final int SETBACK = 2;

  private static final String LABEL_SECRET = "label secret";

  private final SqliteConnection db;
  private final DataKey key;
  private final ViewTable views;
  private final byte[] fileIdentity;
  private boolean inTransaction;
  private int savedInTransaction;
  private long lastWrittenMillis;

  /** Creates the file, for its owner only, if there is none. */
  public SqliteStore(Path file, byte[] dataKey) throws IOException {
    db = Schema.open(file);
    key = new DataKey(dataKey, new KeyHolder(db));
    views = new ViewTable(db, key);
    fileIdentity = FileIdentity.of(file);
  }

  @Override
  public void begin() {
    db.run("BEGIN IMMEDIATE");
    key.refresh();
    views.noticeOtherProcesses();
    inTransaction = true;
  }

  @Override
  public void commit() {
    if (savedInTransaction > 0) {
      forgetOldSends();
    }
    db.run("COMMIT");
    inTransaction = false;
  }

  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public List<ConversationId> changedElsewhere() {
    return views.changedElsewhere();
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
    return freshViews().all();
  }

  @Override
  public List<ConversationId> unfinished() {
    return views.unfinished();
  }

  @Override
  public List<ConversationId> lastChangedFirst() {
    return views.newestFirst();
  }

  @Override
  public List<ConversationId> titledOrSucceeding(String title) {
    return new Labels(db, views::get, this::labelSecret).titledOrSucceeding(title);
  }

  private byte[] labelSecret() {
    byte[] secret = note(LABEL_SECRET);
    if (secret == null) {
      secret = new byte[Hash.BYTES];
      Entropy.SOURCE.nextBytes(secret);
      putNote(LABEL_SECRET, secret);
    }
    return secret;
  }

  @Override
  public long headIndex(ConversationId id) {
    return freshViews().headIndex(id);
  }

  @Override
  public Map<ConversationId, Long> headIndexes() {
    return freshViews().headIndexes();
  }

  @Override
  public @Nullable View view(ConversationId id) {
    return freshViews().get(id);
  }

  private ViewTable freshViews() {
    if (!inTransaction) {
      views.noticeOtherProcesses();
    }
    return views;
  }

  @Override
  public void put(View view) {
    views.put(view);
  }

  @Override
  public void put(ConversationId id, List<StoredEntry> entries) {
    long view = views.number(id);
    for (StoredEntry stored : entries) {
      db.run(
          "INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?)",
          view,
          stored.index(),
          stored.changesRoster(),
          stored.previous().bytes(),
          stored.link().write(new Encoder()).toBytes(),
          stored.entry().encode());
    }
  }

  @Override
  public void put(Outgoing send) {
    int state =
        switch (send.outcome()) {
          case Outcome.Pending _ -> PENDING;
          case Outcome.Saved _ -> send.isSetback() ? SETBACK : SAVED;
          case Outcome.Refused _ -> SETBACK;
        };
    byte[] id = send.id().bytes();
    db.run(
        """
        INSERT INTO sends (id, conversation, state, written, value) VALUES (?1, ?2, ?3, ?4, ?5)
          ON CONFLICT (id) DO UPDATE SET state = ?3, value = ?5\
        """,
        id,
        send.conversation().encode(),
        state,
        send.writtenAtMillis(),
        key.lock(Records.encode(send), id));
    if (state == SAVED) {
      savedInTransaction++;
      lastWrittenMillis = send.writtenAtMillis();
    }
  }

  /** Looks only at the oldest few, which is more than are added, so it is cheap and keeps up. */
  private void forgetOldSends() {
    db.run(
        "DELETE FROM sends WHERE number IN (SELECT number FROM sends WHERE +state = ? ORDER BY"
            + " number LIMIT ?) AND written < ?",
        SAVED,
        2 * savedInTransaction,
        lastWrittenMillis - SAVED_SENDS_KEPT.toMillis());
    savedInTransaction = 0;
  }

  @Override
  public void forget(ConversationId id) {
    views.forget(id);
  }

  @Override
  public void forget(SendId send) {
    db.run("DELETE FROM sends WHERE id = ?", send.bytes());
  }

  @Override
  public @Nullable Link link(ConversationId id, long index) {
    return db.first(
            "SELECT link FROM entries JOIN views ON view = number WHERE id = ? AND position = ?",
            row -> link(row.getBytes(1)),
            id.encode(),
            index)
        .orElse(null);
  }

  @Override
  public List<StoredEntry> entries(ConversationId id, long from, long through) {
    return db.all(
        """
        SELECT position, previous, link, entry FROM entries JOIN views ON view = number
          WHERE id = ? AND position BETWEEN ? AND ? ORDER BY position\
        """,
        row ->
            new StoredEntry(
                row.getLong(1),
                Hash.of(row.getBytes(2)),
                link(row.getBytes(3)),
                Entry.decode(id, row.getBytes(4))),
        id.encode(),
        from,
        through);
  }

  @Override
  public List<Long> rosterIndexes(ConversationId id) {
    return db.all(
        """
        SELECT position FROM entries INDEXED BY rosters
          WHERE view = (SELECT number FROM views WHERE id = ?) AND roster ORDER BY position\
        """,
        row -> row.getLong(1),
        id.encode());
  }

  @Override
  public @Nullable Outgoing outgoing(SendId send) {
    return db.first("SELECT id, value FROM sends WHERE id = ?", this::outgoing, send.bytes())
        .orElse(null);
  }

  @Override
  public List<Outgoing> pending(ConversationId id, int limit) {
    return sends(PENDING, id, limit);
  }

  @Override
  public List<Outgoing> setbacks(ConversationId id) {
    return sends(SETBACK, id, Integer.MAX_VALUE);
  }

  private List<Outgoing> sends(int state, ConversationId id, int limit) {
    return db.all(
        "SELECT id, value FROM sends WHERE state = ? AND conversation = ? ORDER BY number LIMIT ?",
        this::outgoing,
        state,
        id.encode(),
        limit);
  }

  @Override
  public Set<ConversationId> withPendingSends() {
    return Set.copyOf(
        db.all("SELECT DISTINCT conversation FROM sends WHERE state = ?", ViewTable::id, PENDING));
  }

  @Override
  public byte @Nullable [] note(String name) {
    return db.first(
            "SELECT value FROM notes WHERE name = ?",
            row -> key.unlock(row.getBytes(1), name.getBytes(StandardCharsets.UTF_8)),
            name)
        .orElse(null);
  }

  @Override
  public void putNote(String name, byte[] value) {
    db.run(
        "INSERT OR REPLACE INTO notes VALUES (?, ?)",
        name,
        key.lock(value, name.getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public void close() {
    key.close();
    db.close();
  }

  private Outgoing outgoing(ResultSet row) throws SQLException {
    return Records.decodeOutgoing(key.unlock(row.getBytes(2), row.getBytes(1)));
  }

  private static Link link(byte[] bytes) {
    return Decoder.whole(bytes, "stored link", Link::read);
  }
}
