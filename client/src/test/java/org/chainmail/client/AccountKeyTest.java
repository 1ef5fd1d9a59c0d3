package org.chainmail.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountKeyTest {
  private static final byte[] SECRET = "a signing key".getBytes(StandardCharsets.US_ASCII);

  @Test
  void aSealedFileOpensOnlyWhereItsKeyIs(@TempDir Path root) throws IOException {
    AccountKey own = new AccountKey(root.resolve("home/key"));
    AccountKey other = new AccountKey(root.resolve("other"));
    other.seal(SECRET);
    byte[] sealed = own.seal(SECRET);
    assertThat(other.unseal(sealed, root)).isEqualTo(SECRET);

    AccountKey moved = new AccountKey(Files.move(own.file(), root.resolve("moved")));

    assertThatThrownBy(() -> other.unseal(sealed, root))
        .hasMessageContainingAll(own.file().toString(), AccountKey.VARIABLE);
    assertThat(moved.unseal(sealed, root)).isEqualTo(SECRET);
  }
}
