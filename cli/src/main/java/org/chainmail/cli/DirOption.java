package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import picocli.CommandLine.Option;

/** The folder of a cluster that {@code up} or {@code cluster create} made. */
final class DirOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The cluster's folder. Default: $CHAINMAIL_DIR, or ~/.chainmail/cluster.")
  Path path = Folders.defaultCluster();

  /** Whatever is started from it outlives the command. */
  LocalCluster open() throws IOException {
    LocalCluster cluster = LocalCluster.open(path);
    cluster.launchWith(Launch.fromEnvironment().detach());
    return cluster;
  }
}
