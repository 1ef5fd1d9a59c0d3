package org.chainmail.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.chainmail.authority.AuthorityMain;
import org.chainmail.client.AccountKey;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.install.ServerCheck;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.relay.RelayMain;
import org.chainmail.wire.QueuedLog;
import org.chainmail.witness.WitnessMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that run one server in the foreground, as a service manager wants it. */
final class ServeCommands {
  private ServeCommands() {}

  abstract static class Serve implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Its settings. deploy/ has a commented example.")
    Path file;

    @Option(
        names = "--check",
        description = "Only try its settings, keys, folders and ports, as the user who runs this.")
    boolean onlyChecks;

    @Spec CommandSpec spec;

    abstract Server.Kind kind();

    /** Returns only by failing. */
    abstract void serve() throws Exception;

    @Override
    public final Integer call() throws Exception {
      if (onlyChecks) {
        PrintWriter out = spec.commandLine().getOut();
        ServerCheck.of(kind(), file, AccountKey.ofThisAccount()).forEach(out::println);
        out.printf("Nothing here stops it from starting as %s.%n", System.getProperty("user.name"));
        return Exit.DONE;
      }
      QueuedLog.install();
      serve();
      return Exit.ERROR;
    }
  }

  @Command(name = "node", description = "Run a relay node.")
  static final class Node extends Serve {
    @Override
    Server.Kind kind() {
      return Server.Kind.NODE;
    }

    @Override
    void serve() throws IOException {
      RelayMain.run(file);
    }
  }

  @Command(name = "witness", description = "Run a witness.")
  static final class RunWitness extends Serve {
    @Override
    Server.Kind kind() {
      return Server.Kind.WITNESS;
    }

    @Override
    void serve() throws IOException {
      WitnessMain.run(file);
    }
  }

  @Command(name = "run", description = "Run the authority, or one of its hosts, in the foreground.")
  static final class RunAuthority extends Serve {
    @Override
    Server.Kind kind() {
      return Server.Kind.AUTHORITY;
    }

    @Override
    void serve() throws IOException, InterruptedException {
      AuthorityMain.run(file, AccountKey.ofThisAccount());
    }
  }
}
