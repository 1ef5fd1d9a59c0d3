package org.chainmail.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;

/** Until it is closed the witness lacks the directory, and so serves nodes but no device. */
final class WitnessForNodes implements Closeable {
  private final Ward ward;
  private final Server witness;
  private final String settings;

  WitnessForNodes(Ward ward) throws IOException {
    this.ward = ward;
    LocalCluster cluster = LocalCluster.open(ward.dir());
    witness = cluster.server("w1");
    settings = Files.readString(witness.config());
    witness.stop();
    MoreFiles.deleteRecursively(
        witness.dataDir().resolve("directory"), RecursiveDeleteOption.ALLOW_INSECURE);
    String ownUnusedPort = witness.host() + ":" + (witness.port() + 1);
    Files.writeString(
        witness.config(),
        settings.replace(cluster.authorityServer().address().toString(), ownUnusedPort));
    cluster.start(List.of(witness));
  }

  @Override
  public void close() throws IOException {
    Files.writeString(witness.config(), settings);
    ward.takeOver(witness.name());
  }
}
