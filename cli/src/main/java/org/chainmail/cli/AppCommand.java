package org.chainmail.cli;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.chainmail.app.AppServer;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "app", description = "Serve the chat page from this device, and print its link.")
final class AppCommand extends Action {
  @Option(
      names = "--home",
      paramLabel = "H",
      description = "The device's folder. Repeat it to serve several, each on its own port.")
  List<Path> homes = List.of(Folders.defaultHome());

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Default: the last one used, if it is free.")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > 65_535 || (port != 0 && homes.size() > 1)) {
      throw misuse("--port is a number up to 65535, and goes with a single --home");
    }
    queueErrors();
    try (Closer open = Closer.create()) {
      for (Path home : homes) {
        AppServer page = AppServer.start(HomeOption.builder(home), home, port);
        open.register(page::close);
        print(page.link(), new JsonObject().put("user", page.user()).put("link", page.link()));
      }
      tell("Whoever has the link can act as its user. Ctrl-C stops serving.");
      new CountDownLatch(1).await();
    }
    return Exit.DONE;
  }
}
