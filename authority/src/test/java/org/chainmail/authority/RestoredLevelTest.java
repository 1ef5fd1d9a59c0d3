package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.directory.DirectoryLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredLevelTest {
  @Test
  void anAuthorityThatIsRestoredToBeforeTheRiseIsHandedTheLevelBack(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve(DirectoryLog.FILE_NAME);
    byte[] backup;
    DirectoryChange.Builder heldByDevices = DirectoryChange.newBuilder();
    try (Authority authority = Authority.create(folder, Level.ONE)) {
      backup = Files.readAllBytes(file);
      authority.raiseLevel(Level.TWO);
      authority
          .directory()
          .revocations(0)
          .forEach(item -> heldByDevices.addRevocations(Protos.bytes(item.encode())));
    }
    Files.write(file, backup);

    try (Authority restored = Authority.open(folder)) {
      assertThat(restored.directory().level()).isEqualTo(Level.ONE);
      restored.salvage().takeRevocations(List.of(heldByDevices.build()));
    }

    assertThat(Files.readAllBytes(file)).as("the level that marks the folder").startsWith(2);
    try (Authority restarted = Authority.open(folder)) {
      assertThat(restarted.directory().level()).isEqualTo(Level.TWO);
    }
  }
}
