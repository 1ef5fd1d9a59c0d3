package org.chainmail.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeFolderTest {
  @TempDir Path temporary;

  @Test
  void whatAKilledProcessLeftIsDeletedAndWhatARunningOneHasIsNot() throws IOException {
    NativeFolder killed = NativeFolder.inFirstOf(List.of(temporary));
    Files.writeString(killed.path().resolve("librocksdb.so"), "code");
    NativeFolder running = NativeFolder.inFirstOf(List.of(temporary));
    killed.release();

    NativeFolder next = NativeFolder.inFirstOf(List.of(temporary));
    assertThat(killed.path()).doesNotExist();
    assertThat(running.path()).exists();
    assertThat(next.path()).exists();
  }

  @Test
  void aFolderThatCannotBeUsedIsPassedOverOrNamed() throws IOException {
    Path unusable = Files.createFile(temporary.resolve("a file"));
    Path cache = temporary.resolve("cache");
    assertThat(NativeFolder.inFirstOf(List.of(unusable, cache)).path()).hasParent(cache);
    assertThatThrownBy(() -> NativeFolder.inFirstOf(List.of(unusable)))
        .hasMessageContainingAll(unusable.toString(), "java.io.tmpdir");
  }
}
