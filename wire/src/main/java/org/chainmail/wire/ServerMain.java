package org.chainmail.wire;

import java.io.IOException;
import java.nio.file.Path;

/** What the servers' main methods share: one settings file, and one line for a failure to start. */
public final class ServerMain {
  /** Runs a server until it fails or the process is stopped. */
  public interface Body {
    void run(Path settings) throws IOException, InterruptedException;
  }

  private ServerMain() {}

  public static void run(String usage, String[] arguments, Body server)
      throws InterruptedException {
    if (arguments.length != 1) {
      System.err.println("usage: " + usage);
      System.exit(2);
    }
    try {
      NativeFolder.prepare();
      QueuedLog.install();
      server.run(Path.of(arguments[0]));
    } catch (IOException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
  }
}
