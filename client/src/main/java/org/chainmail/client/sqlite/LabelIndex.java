package org.chainmail.client.sqlite;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.List;
import org.chainmail.client.store.Labels;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/**
 * Keeps each view's {@link Labels} as keyed hashes, since titles are secret. A view that has none
 * is given them at the next search.
 */
record LabelIndex(SqliteConnection db, ViewTable views, byte[] secret) {
  private static final String UNLABELLED =
      "SELECT id FROM views WHERE id NOT IN (SELECT id FROM parts WHERE name = 'label')";

  List<ConversationId> find(String label) {
    HashFunction keyed = Hashing.hmacSha256(secret);
    db.run("CREATE INDEX IF NOT EXISTS labels ON parts (value, id) WHERE name = 'label'");
    boolean whole =
        db.number("SELECT count(*) FROM parts WHERE name = 'label'")
            == db.number("SELECT count(*) FROM views");
    for (ConversationId id :
        whole ? List.<ConversationId>of() : db.all(UNLABELLED, ViewTable::id)) {
      View view = views.get(id);
      if (view != null) {
        db.run(
            "INSERT INTO parts VALUES (?, 'label', ?)",
            id.encode(),
            hashes(Labels.of(view), keyed));
      }
    }
    return db.all(
        "SELECT id FROM parts INDEXED BY labels WHERE name = 'label' AND instr(value, ?)",
        ViewTable::id,
        hashes(List.of(label), keyed));
  }

  private static byte[] hashes(List<String> labels, HashFunction keyed) {
    Encoder out = new Encoder();
    labels.forEach(label -> out.u64(keyed.hashUnencodedChars(label).asLong()));
    return out.toBytes();
  }
}
