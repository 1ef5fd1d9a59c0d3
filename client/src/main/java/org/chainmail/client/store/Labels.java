package org.chainmail.client.store;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Finds views without decoding them all. Each has a label: a keyed hash of its title, which is
 * secret, and whether it names a predecessor. A view that has none yet is given one when it is
 * first searched.
 */
final class Labels {

  private static final String UNLABELLED =
      "SELECT id FROM views WHERE id NOT IN (SELECT id FROM parts WHERE name = 'label')";

  private final SqliteConnection db;
  private final Function<ConversationId, @Nullable View> views;
  private final Supplier<byte[]> secret;

  Labels(
      SqliteConnection db,
      Function<ConversationId, @Nullable View> views,
      Supplier<byte[]> secret) {
    this.db = db;
    this.views = views;
    this.secret = secret;
  }

  static boolean differ(View one, View other) {
    return !one.title().equals(other.title())
        || !one.origin().predecessor().equals(other.origin().predecessor());
  }

  /** Those with this title, and all that name a predecessor. */
  List<ConversationId> titledOrSucceeding(String title) {
    HashFunction keyed = Hashing.hmacSha256(secret.get());
    db.run("CREATE INDEX IF NOT EXISTS labels ON parts (value, id) WHERE name = 'label'");
    boolean whole =
        db.number("SELECT count(*) FROM parts WHERE name = 'label'")
            == db.number("SELECT count(*) FROM views");
    for (ConversationId id :
        whole ? List.<ConversationId>of() : db.all(UNLABELLED, ViewTable::id)) {
      View view = views.apply(id);
      if (view != null) {
        boolean succeeds = view.origin().predecessor().isPresent();
        byte[] label = label(succeeds, view.title(), keyed);
        db.run("INSERT INTO parts VALUES (?, 'label', ?)", id.encode(), label);
      }
    }
    return db.all(
        """
        SELECT id FROM parts WHERE name = 'label' AND value = ?
          UNION ALL SELECT id FROM parts WHERE name = 'label' AND value >= x'01'\
        """,
        ViewTable::id,
        label(false, title, keyed));
  }

  private static byte[] label(boolean succeeds, String title, HashFunction keyed) {
    long hash = keyed.hashString(title, StandardCharsets.UTF_8).asLong();
    return new Encoder(9).bool(succeeds).u64(hash).toBytes();
  }
}
