package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.junit.jupiter.api.Test;

class RootCommandTest extends OperatorTest {
  @Test
  void aNewAuthorityHasARootThatNoCommandReplaces() throws IOException {
    RootKey made = RootCommand.keyIn(root.resolve("op/root-key"));
    assertThat(operate(Exit.DONE, "root")).contains(made.toString());
    operate(Exit.DONE, "root", path("op/root-key"));

    assertThat(operate(Exit.ERROR, "root", path("second"))).contains("cannot be replaced");
    assertThat(root.resolve("second")).doesNotExist();
    RootKey other = RootCommand.keyIn(root.resolve("other"));
    assertThat(operate(Exit.ERROR, "root", path("other"))).contains("does not hold");
    assertThatThrownBy(() -> authority.nameRoot(other)).hasMessageContaining("cannot be replaced");
    assertThat(operate(Exit.DONE, "root")).contains(made.toString());
  }

  @Test
  void anAuthorityWithoutOneIsGivenOneAndOnlyFromARootKeysFile() throws IOException {
    stop();
    Files.move(root.resolve("op"), root.resolve("former-op"));
    authority = Authority.create(root.resolve("older"), Level.FLOOR);
    authority.newIdentity(Role.OPERATOR, "operator").save(root.resolve("op"));
    server =
        AuthorityServer.start(
            authority,
            AuthorityConfig.local(
                List.of(HostAndPort.fromParts("relay.example", 7400)), List.of()));
    assertThat(operate(Exit.DONE, "root")).contains("There is no root key");

    Files.writeString(root.resolve("notes"), "not a key");
    for (String wrong : List.of("notes", "older/authority-key", "no-folder/key")) {
      operate(Exit.ERROR, "root", path(wrong));
    }
    assertThat(root.resolve("notes")).hasContent("not a key");
    assertThat(operate(Exit.DONE, "root")).contains("There is no root key");

    operate(Exit.DONE, "root", path("key"));
    assertThat(RootKey.firstIn(authority.directory().revocations(0)))
        .contains(RootCommand.keyIn(root.resolve("key")));
  }
}
