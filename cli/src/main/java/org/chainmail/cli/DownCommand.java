package org.chainmail.cli;

import java.io.IOException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop the cluster on this machine. Its data stays.")
final class DownCommand extends Action {
  @Mixin DirOption dir;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = dir.open();
    long running = cluster.servers().stream().filter(Server::isUp).count();
    stop(cluster);
    print(
        running == 0 ? "Nothing was running." : "Stopped " + running + " servers.",
        new JsonObject().put("stopped", running));
    return Exit.DONE;
  }

  static void stop(LocalCluster cluster) {
    new DemoUsers(cluster).stop();
    cluster.stop();
  }
}
