package org.chainmail.client.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody can write to the share that holds a device's folder, and has none of its keys. */
class PlantedHolderTest {
  @Test
  void isNotHandedTheNextDataKey(@TempDir Path home) throws IOException {
    Path file = home.resolve("device.db");
    byte[] oldKey = Entropy.bytes(Aead.KEY_BYTES);
    new SqliteStore(file, oldKey).close();

    try (SqliteConnection share = Schema.open(file)) {
      KeyHolder planted = new KeyHolder(share);
      planted.enlist();
      Recipher.run(file, oldKey, Entropy.bytes(Aead.KEY_BYTES));

      byte[] guess = Entropy.bytes(Aead.KEY_BYTES);
      assertThat(planted.successorOf(guess)).isEqualTo(guess);
    }
  }

  @Test
  void cannotHandOverAKeyOfTheirOwn(@TempDir Path home) throws IOException {
    byte[] first = Entropy.bytes(Aead.KEY_BYTES);
    byte[] second = Entropy.bytes(Aead.KEY_BYTES);
    byte[] third = Entropy.bytes(Aead.KEY_BYTES);
    try (SqliteConnection db = Schema.open(home.resolve("device.db"))) {
      KeyHolder process = new KeyHolder(db);
      process.enlist();
      KeyHolder.handToAll(db, first, second);
      KeyHolder.handToAll(db, second, third);
      KeyHolder.handToAll(db, Entropy.bytes(Aead.KEY_BYTES), Entropy.bytes(Aead.KEY_BYTES));

      assertThat(process.successorOf(first)).isEqualTo(third);
    }
  }
}
