package org.chainmail.client.sqlite;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.client.store.Labels;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each view's {@link Labels} as keyed hashes, since titles are secret. A view that an earlier
 * release stored is given them at the next search.
 */
record LabelIndex(SqliteConnection db, Supplier<byte[]> secret) {
  private static final String UNLABELLED =
      "SELECT id FROM views WHERE id NOT IN (SELECT id FROM parts WHERE name = 'label')";

  void put(View view) {
    db.run(
        "INSERT INTO parts VALUES (?1, 'label', ?2) ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2",
        view.id().encode(),
        hashes(Labels.of(view)));
  }

  List<ConversationId> find(String label, Function<ConversationId, @Nullable View> views) {
    db.run("CREATE INDEX IF NOT EXISTS labels ON parts (value, id) WHERE name = 'label'");
    boolean whole =
        db.number("SELECT count(*) FROM parts WHERE name = 'label'")
            == db.number("SELECT count(*) FROM views");
    for (ConversationId id :
        whole ? List.<ConversationId>of() : db.all(UNLABELLED, ViewTable::id)) {
      Optional.ofNullable(views.apply(id)).ifPresent(this::put);
    }
    return db.all(
        "SELECT id FROM parts INDEXED BY labels WHERE name = 'label' AND instr(value, ?)",
        ViewTable::id,
        hashes(List.of(label)));
  }

  private byte[] hashes(List<String> labels) {
    HashFunction keyed = Hashing.hmacSha256(secret.get());
    Encoder out = new Encoder();
    labels.forEach(label -> out.u64(keyed.hashUnencodedChars(label).asLong()));
    return out.toBytes();
  }
}
