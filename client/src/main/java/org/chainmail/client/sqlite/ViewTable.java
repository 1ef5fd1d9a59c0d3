package org.chainmail.client.sqlite;

import com.google.common.collect.ImmutableMap;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Labels;
import org.chainmail.client.store.LaggingChains;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.Recent;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.client.store.View;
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
  private final EntryTable entries;
  private final LabelIndex labels;
  private final Map<ConversationId, View> cache = new Recent<>(CACHED);

  /** Every view's head, oldest view first, if that has been read since another process wrote. */
  private @Nullable Map<ConversationId, Long> heads;

  private boolean othersWrote;
  private long revisionSeen;

  ViewTable(SqliteConnection db, DataKey key, EntryTable entries, LabelIndex labels) {
    this.labels = labels;
    this.db = db;
    this.key = key;
    this.entries = entries;
    revisionSeen = lastRevision();
  }

  void onOthersWrote() {
    othersWrote = true;
    cache.clear();
    heads = null;
  }

  List<ConversationId> changedElsewhere() {
    List<ConversationId> changed = othersWrote ? changedSince(revisionSeen).reversed() : List.of();
    othersWrote = false;
    revisionSeen = lastRevision();
    return changed;
  }

  List<ConversationId> changedSince(long revision) {
    return db.all(
        "SELECT id FROM views WHERE revision > ? ORDER BY revision DESC", ViewTable::id, revision);
  }

  /** An empty view may be forgotten, and its number is then used again. */
  long lastingRevision() {
    return db.first(
            "SELECT revision FROM views WHERE head >= 0 ORDER BY revision DESC LIMIT 1",
            row -> row.getLong(1))
        .orElse(0L);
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

  List<ConversationId> labelled(String label) {
    return labels.find(label, this::get);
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

  /** Gives a conversation the number under which its entries are stored. */
  void reserve(ConversationId id) {
    if (!cache.containsKey(id)) {
      db.run("INSERT OR IGNORE INTO views VALUES (NULL, ?, -1, 0, 0)", id.encode());
    }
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
      if (!parts.isEmpty()) {
        view = db.decoding(() -> decode(id, parts));
        cache.put(id, view);
      }
    }
    return view;
  }

  private View decode(ConversationId id, Map<String, byte[]> parts) {
    byte[] chain = parts.get(CHAIN);
    StoredLayouts.Particulars rest =
        StoredLayouts.decodeParticulars(parts.getOrDefault(PARTICULARS, new byte[0]));
    byte[] keyring = key.unlock(parts.getOrDefault(KEYRING, new byte[0]), id.encode());
    ChainState state = chain == null ? ChainState.empty(id) : upToDate(ChainState.decode(chain));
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
        INSERT INTO views VALUES (NULL, ?1, ?2, ?3, (SELECT coalesce(max(revision), 0) + 1 FROM views))
          ON CONFLICT (id) DO UPDATE SET head = ?2, unfinished = ?3, revision = excluded.revision\
        """,
        id,
        view.head().index(),
        view.isUnfinished());
    putPart(id, PARTICULARS, StoredLayouts.encodeParticulars(view));
    if (!view.chain().isEmpty()
        && (before == null || !LaggingChains.mayStay(before.chain(), view.chain()))) {
      putPart(id, CHAIN, view.chain().encode());
    }
    if (before == null || before.keyring() != view.keyring()) {
      putPart(id, KEYRING, key.lock(view.keyring().write(new Encoder()).toBytes(), id));
    }
    if (before == null || before.roster() != view.roster()) {
      putPart(id, ROSTER, view.roster().encode());
    }
    if (before == null || Labels.mayDiffer(before, view)) {
      labels.put(view);
    }
    if (heads != null) {
      heads.put(view.id(), view.head().index());
    }
    cache.put(view.id(), view);
  }

  private ChainState upToDate(ChainState chain) {
    ConversationId id = chain.conversation();
    long head = headIndex(id);
    return LaggingChains.upToDate(chain, head, from -> entries.between(id, from, head));
  }

  private void putPart(byte[] id, String name, byte[] value) {
    db.run(
        "INSERT INTO parts VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET value = ?3",
        id,
        name,
        value);
  }

  void forget(ConversationId id) {
    db.run("DELETE FROM entries WHERE view = (SELECT number FROM views WHERE id = ?)", id.encode());
    db.run("DELETE FROM views WHERE id = ?", id.encode());
    db.run("DELETE FROM parts WHERE id = ?", id.encode());
    cache.remove(id);
    if (heads != null) {
      heads.remove(id);
    }
  }

  static ConversationId id(ResultSet row) throws SQLException {
    return ConversationId.decode(row.getBytes(1));
  }
}
