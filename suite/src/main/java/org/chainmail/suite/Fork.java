package org.chainmail.suite;

import java.io.File;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A JVM that runs one module's test classes in turn, in its folder and on its class path. Orders go
 * by a socket, because native code and child processes share the standard streams.
 */
final class Fork {
  /** Where the profile "tested" builds each module. */
  static final String BUILD = "target/tested";

  /** The suite starts a thousand servers, and these options save two fifths of what each costs. */
  private static final String SHORT_LIVED = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=8";

  private static final Duration CLASS_LIMIT = Duration.ofMinutes(45);
  private static final Duration START_OR_END_LIMIT = Duration.ofMinutes(1);

  private final long startNanos = System.nanoTime();
  private final Path module;
  private final Path outputs;
  private final Process process;
  private final ObjectOutputStream orders;
  private final ObjectInputStream outcomes;

  Fork(Path module) throws IOException {
    this.module = module;
    outputs = Files.createDirectories(module.resolve(BUILD, "test-output"));
    try (var door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      process = start(module, outputs.resolve("jvm.log"), door.getLocalPort());
      door.setSoTimeout((int) START_OR_END_LIMIT.toMillis());
      Socket worker = door.accept();
      worker.setSoTimeout((int) CLASS_LIMIT.toMillis());
      orders = new ObjectOutputStream(worker.getOutputStream());
      outcomes = new ObjectInputStream(worker.getInputStream());
    }
  }

  private static Process start(Path module, Path log, int port) throws IOException {
    Path build = module.resolve(BUILD);
    String classPath =
        String.join(
            File.pathSeparator,
            build.resolve("test-classes").toString(),
            build.resolve("classes").toString(),
            Files.readString(build.resolve("class-path")),
            System.getProperty("java.class.path"));
    var java =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@../suite/jvm.options",
            "-Drelease=" + build.resolve("unpacked/chainmail/chainmail"),
            "-cp",
            classPath,
            "org.chainmail.suite.Worker",
            Integer.toString(port));
    java.environment().put("CHAINMAIL_ACCOUNT_KEY", build.resolve("account-key").toString());
    java.environment().put("CHAINMAIL_SERVER_OPTS", SHORT_LIVED);
    return java.directory(module.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  Path module() {
    return module;
  }

  Duration age() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Throws if the JVM dies or hangs, and is then of no more use. */
  Outcome run(String name) throws IOException, ClassNotFoundException {
    orders.writeUTF(name);
    orders.writeUTF(outputs.resolve(name + ".log").toString());
    orders.flush();
    return (Outcome) outcomes.readObject();
  }

  /** Ends whatever its tests left running too. */
  void end() throws IOException, InterruptedException {
    List<ProcessHandle> leftRunning = process.descendants().toList();
    orders.close();
    if (!process.waitFor(START_OR_END_LIMIT)) {
      process.destroyForcibly();
    }
    leftRunning.forEach(ProcessHandle::destroyForcibly);
  }
}
