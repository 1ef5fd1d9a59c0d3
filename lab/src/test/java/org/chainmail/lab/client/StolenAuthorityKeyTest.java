package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.authority.Authority;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenAuthorityKeyTest {
  @Test
  @KnownIssue(failsAt = "giving the directory a new key")
  void aNewKeyKeepsTheDirectoryAndShutsTheThiefOut(@TempDir Path root) throws IOException {
    Path folder = root.resolve("authority");
    Path newKey = root.resolve("new-key");
    Issuer stolen;
    Certificate node;
    try (Authority authority = Authority.create(folder, root.resolve("key"), KeyCover.NONE)) {
      stolen = authority.issuer();
      node = authority.newIdentity(Role.RELAY, "n1").certificate();
    }

    assertThatCode(() -> Authority.create(folder, newKey, KeyCover.NONE).close())
        .as("giving the directory a new key")
        .doesNotThrowAnyException();

    try (Authority authority = Authority.open(folder, newKey, KeyCover.NONE)) {
      Certificate forged = stolen.newIdentity(Role.OPERATOR, "thief").certificate();
      assertThat(authority.directory().certificates(node.subject())).hasSize(1);
      assertThat(authority.anchor().newTrust(Ed25519.fastest()).certifies(forged, Role.OPERATOR))
          .isFalse();
    }
  }
}
