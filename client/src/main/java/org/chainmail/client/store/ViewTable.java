package org.chainmail.client.store;

import com.google.common.collect.ImmutableMap;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** The views in a SQLite file. Recent ones stay decoded until another process writes. */
final class ViewTable {
  private static final int CACHED = 256;
  private static final String CHAIN = "chain";
  private static final String KEYRING = "keyring";
  private static final String ROSTER = "roster";
  private static final String PARTICULARS = "particulars";

  private final SqliteConnection db;
  private final DataKey key;
  private final Map<ConversationId, View> cache = new LinkedHashMap<>(16, 0.75f, true);

  /** Every view's head, oldest view first, if that has been read since another process wrote. */
  private @Nullable Map<ConversationId, Long> heads;

  private long dataVersion;
  private boolean othersWrote;
  private long revisionSeen;

  ViewTable(SqliteConnection db, DataKey key) {
    this.db = db;
    this.key = key;
    dataVersion = db.number("PRAGMA data_version");
    revisionSeen = lastRevision();
  }

  void noticeOtherProcesses() {
    long version = db.number("PRAGMA data_version");
    if (version != dataVersion) {
      dataVersion = version;
      othersWrote = true;
      cache.clear();
      heads = null;
    }
  }

  List<ConversationId> changedElsewhere() {
    List<ConversationId> changed =
        othersWrote
            ? db.all("SELECT id FROM views WHERE revision > ?", ViewTable::id, revisionSeen)
            : List.of();
    othersWrote = false;
    revisionSeen = lastRevision();
    return changed;
  }

  private long lastRevision() {
    return db.number("SELECT coalesce(max(revision), 0) FROM views");
  }

  List<ConversationId> all() {
    return List.copyOf(headIndexes().keySet());
  }

  List<ConversationId> newestFirst() {
    return db.all("SELECT id FROM views ORDER BY revision DESC", ViewTable::id);
  }

  List<ConversationId> unfinished() {
    return db.all("SELECT id FROM views WHERE unfinished", ViewTable::id);
  }

  long headIndex(ConversationId id) {
    if (heads != null) {
      return heads.getOrDefault(id, -1L);
    }
    return db.first("SELECT head FROM views WHERE id = ?", row -> row.getLong(1), id.encode())
        .orElse(-1L);
  }

  Map<ConversationId, Long> headIndexes() {
    if (heads == null) {
      Map<ConversationId, Long> read = new LinkedHashMap<>();
      db.all(
              "SELECT id, head FROM views ORDER BY number",
              row -> Map.entry(id(row), row.getLong(2)))
          .forEach(head -> read.put(head.getKey(), head.getValue()));
      heads = read;
    }
    return Collections.unmodifiableMap(heads);
  }

  /** The short name under which a conversation's entries are stored. */
  long number(ConversationId id) {
    db.run("INSERT OR IGNORE INTO views VALUES (NULL, ?, -1, 0, 0)", id.encode());
    return db.first("SELECT number FROM views WHERE id = ?", row -> row.getLong(1), id.encode())
        .orElseThrow();
  }

  @Nullable View get(ConversationId id) {
    View view = cache.get(id);
    if (view == null) {
      Map<String, byte[]> parts =
          ImmutableMap.copyOf(
              db.all(
                  "SELECT name, value FROM parts WHERE id = ?",
                  row -> Map.entry(row.getString(1), row.getBytes(2)),
                  id.encode()));
      view = parts.isEmpty() ? null : remember(db.decoding(() -> decode(id, parts)));
    }
    return view;
  }

  private View decode(ConversationId id, Map<String, byte[]> parts) {
    byte[] chain = parts.get(CHAIN);
    Records.Particulars rest =
        Records.decodeParticulars(parts.getOrDefault(PARTICULARS, new byte[0]));
    byte[] keyring = key.unlock(parts.getOrDefault(KEYRING, new byte[0]), id.encode());
    ChainState state = chain == null ? ChainState.empty(id) : ChainState.decode(chain);
    byte[] roster = parts.get(ROSTER);
    return new View(
        state,
        rest.receipt(),
        rest.shown(),
        Decoder.whole(keyring, KEYRING, Keyring::read),
        rest.standing(),
        rest.origin(),
        roster == null ? rosterOfVersionOne(state, rest.origin()) : RosterLog.decode(roster));
  }

  /** Version 1 kept no steps, and took a joiner's roster from its checkpoint. */
  private static RosterLog rosterOfVersionOne(ChainState state, Origin origin) {
    RosterLog.Proof proof =
        origin.joined().size() == 0 ? RosterLog.Proof.LOCAL : RosterLog.Proof.NONE;
    return state.isEmpty() ? RosterLog.EMPTY : RosterLog.at(state, proof);
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut: a large part is written only if replaced.
  void put(View view) {
    byte[] id = view.id().encode();
    View before = cache.get(view.id());
    db.run(
        """
        INSERT INTO views VALUES (NULL, ?1, ?2, ?3, ?4)
          ON CONFLICT (id) DO UPDATE SET head = ?2, unfinished = ?3, revision = ?4\
        """,
        id,
        view.head().index(),
        view.isUnfinished(),
        lastRevision() + 1);
    putPart(id, PARTICULARS, Records.encodeParticulars(view));
    if (!view.chain().isEmpty() && (before == null || before.chain() != view.chain())) {
      putPart(id, CHAIN, view.chain().encode());
    }
    if (before == null || before.keyring() != view.keyring()) {
      putPart(id, KEYRING, key.lock(view.keyring().write(new Encoder()).toBytes(), id));
    }
    if (before == null || before.roster() != view.roster()) {
      putPart(id, ROSTER, view.roster().encode());
    }
    if (before == null || Labels.differ(before, view)) {
      db.run("DELETE FROM parts WHERE id = ? AND name = 'label'", id);
    }
    if (heads != null) {
      heads.put(view.id(), view.head().index());
    }
    remember(view);
  }

  private void putPart(byte[] id, String name, byte[] value) {
    db.run(
        "INSERT INTO parts VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET value = ?3",
        id,
        name,
        value);
  }

  void forget(ConversationId id) {
    db.run("DELETE FROM views WHERE id = ?", id.encode());
    db.run("DELETE FROM parts WHERE id = ?", id.encode());
    cache.remove(id);
    if (heads != null) {
      heads.remove(id);
    }
  }

  private View remember(View view) {
    cache.put(view.id(), view);
    if (cache.size() > CACHED) {
      cache.remove(cache.keySet().iterator().next());
    }
    return view;
  }

  static ConversationId id(ResultSet row) throws SQLException {
    return ConversationId.decode(row.getBytes(1));
  }
}
