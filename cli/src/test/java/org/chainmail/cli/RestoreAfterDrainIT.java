package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class RestoreAfterDrainIT {
  @Test
  void aGatewayHasNothingToBackUpAndIsNotAwaitedOnceDrained(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=3", "--stores=1");
      assertThat(ward.onCluster("cluster", "backup", "n2", "copy").exitsWith(1).err())
          .contains("stores no shard");

      ward.onCluster("cluster", "drain", "n2").succeeds();
      MoreFiles.deleteDirectoryContents(
          ward.dir().resolve("n2/data"), RecursiveDeleteOption.ALLOW_INSECURE);
      ward.up();
    }
  }
}
