package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.relay.RelayMain;
import org.chainmail.wire.QueuedLog;
import org.chainmail.witness.WitnessMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands that run one server in the foreground, as a service manager wants it. */
final class ServeCommands {
  private ServeCommands() {}

  abstract static class Serve implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Its settings. deploy/ has a commented example.")
    Path file;

    /** Returns only by failing. */
    abstract void serve() throws Exception;

    @Override
    public final Integer call() throws Exception {
      QueuedLog.install();
      serve();
      return Exit.ERROR;
    }
  }

  @Command(name = "node", description = "Run a relay node.")
  static final class Node extends Serve {
    @Override
    void serve() throws IOException {
      RelayMain.run(file);
    }
  }

  @Command(name = "witness", description = "Run a witness.")
  static final class RunWitness extends Serve {
    @Override
    void serve() throws IOException {
      WitnessMain.run(file);
    }
  }
}
